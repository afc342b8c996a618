package org.zinder.zircon.core.wire;

import java.util.List;
import java.util.stream.Stream;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.KeyPath;
import org.zinder.zircon.core.model.KeySlot;

/** The paths of a {@link TunnelMessage.FetchBatch}: their length, their common parent, and the last element of each. */
final class KeyPathCodec {
    private static final int MAX_PATH_COUNT = TunnelMessage.FetchBatch.MAX_SIZE;

    private KeyPathCodec() {}

    static void writePaths(WireWriter writer, List<KeyPath> paths) {
        if (paths.isEmpty() || !(paths.getFirst().findParent() instanceof KeyPath parent)) {
            writer.writeByte(0).writeList(paths, (output, path) -> output.writeKey(path.baseKey()));
            return;
        }
        writer.writeByte(parent.slots().size() + 1).writeKey(parent.baseKey());
        parent.slots().forEach(slot -> writeSlot(writer, slot));
        writer.writeList(paths, (output, path) -> writeSlot(output, path.slots().getLast()));
    }

    static List<KeyPath> readPaths(WireReader reader) {
        int slotCount = reader.readByte();
        if (slotCount == 0) {
            return reader.readList(MAX_PATH_COUNT, input -> KeyPath.of(input.readKey()));
        }
        if (slotCount > KeyPath.MAX_SLOT_COUNT) {
            throw WireReader.createTagError("key path", slotCount);
        }
        KeyPath parent = new KeyPath(
                reader.readKey(),
                Stream.generate(() -> readSlot(reader)).limit(slotCount - 1).toList());
        return reader.readList(MAX_PATH_COUNT, input -> parent.append(readSlot(input)));
    }

    private static void writeSlot(WireWriter writer, KeySlot slot) {
        writer.writeShort(slot.index()).writeKey(slot.mask());
    }

    private static KeySlot readSlot(WireReader reader) {
        int index = reader.readShort();
        if (index >= KeySlot.COUNT_PER_CHUNK) {
            throw new MalformedMessageException(
                    "a slot index must be below " + KeySlot.COUNT_PER_CHUNK + ", got " + index);
        }
        return new KeySlot(index, reader.readKey());
    }
}
