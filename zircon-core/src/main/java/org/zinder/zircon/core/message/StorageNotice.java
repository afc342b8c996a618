package org.zinder.zircon.core.message;

import org.zinder.zircon.core.model.Extent;
import org.zinder.zircon.core.model.StorageRange;

/** A message about stored chunks from one neighbor to another that has no response. */
public sealed interface StorageNotice extends Message {
    /** The range of the sender. The receiver answers the first one on a link with its own. */
    record Range(StorageRange range) implements StorageNotice {}

    /** The sender's store may have lost chunks, whose replacement can be the receiver's task. */
    record ChunksLost() implements StorageNotice {}

    /** The extent outside of which the sender denies no key, until its next such notice. */
    record ReplicaExtent(Extent extent) implements StorageNotice {}

    /** The id of the sender's chunk store, which changes when another store replaces it. It precedes the first range. */
    record StoreId(long storeId) implements StorageNotice {}

    /** The sender has stored a chunk at {@code location}, whose insert has omitted the receiver. */
    record ChunkStored(long location) implements StorageNotice {}
}
