package org.zinder.zircon.core.file;

/** Content that violates the file format. The message never contains a name, a path or a key. */
public final class MalformedContentException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedContentException(String message) {
        super(message);
    }

    public static void require(boolean condition, String message) {
        if (!condition) {
            throw new MalformedContentException(message);
        }
    }
}
