package org.zinder.zircon.core.wire;

import org.zinder.zircon.core.message.StorageAnswer;
import org.zinder.zircon.core.message.StorageNotice;
import org.zinder.zircon.core.message.StorageQuery;

/** The format of the messages between ring neighbors about stored chunks. */
final class StorageCodec {
    private StorageCodec() {}

    static WireWriter writeQuery(WireWriter writer, StorageQuery query) {
        return writer.writeStampedChunk(((StorageQuery.Store) query).stampedChunk());
    }

    static StorageQuery readQuery(WireReader reader) {
        return new StorageQuery.Store(reader.readStampedChunk());
    }

    static WireWriter writeAnswer(WireWriter writer, StorageAnswer answer) {
        return writer;
    }

    static StorageAnswer readAnswer(WireReader reader) {
        return new StorageAnswer.Stored();
    }

    static WireWriter writeNotice(WireWriter writer, StorageNotice notice) {
        return writer;
    }

    static StorageNotice readNotice(WireReader reader) {
        throw WireReader.createTagError("storage notice", reader.readByte());
    }
}
