package org.zinder.zircon.core.message;

import org.zinder.zircon.core.model.StampedChunk;

/** A query from one ring neighbor to another about stored chunks. */
public sealed interface StorageQuery extends Query {
    /** Asks for a durable copy. The answer is {@link StorageAnswer.Stored} after the fsync. */
    record Store(StampedChunk stampedChunk) implements StorageQuery {}
}
