package org.zinder.zircon.core.message;

/** An answer to a {@link StorageQuery}. */
public sealed interface StorageAnswer extends Answer {
    record Stored() implements StorageAnswer {}
}
