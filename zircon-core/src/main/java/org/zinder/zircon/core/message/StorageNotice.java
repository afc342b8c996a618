package org.zinder.zircon.core.message;

/** A message about stored chunks from one ring neighbor to another that has no response. */
public sealed interface StorageNotice extends Message {
    /** The sender stores keys up to {@code radius} from its location. */
    record Range(long radius) implements StorageNotice {}
}
