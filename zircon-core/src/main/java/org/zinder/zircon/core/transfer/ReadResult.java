package org.zinder.zircon.core.transfer;

/** The outcome of reading a part of a file. */
public sealed interface ReadResult<T> {
    record Success<T>(T value) implements ReadResult<T> {}

    record Failure<T>(ReadFailure cause) implements ReadResult<T> {}
}
