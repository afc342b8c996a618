package org.zinder.zircon.core.file;

/** How the content of a link is interpreted. */
public enum ContentKind {
    FILE,
    /** A listing, followed by the concatenated files. See {@link DirectoryIndex}. */
    DIRECTORY;

    /** Throws {@link IllegalArgumentException} for a code of a later release. */
    static ContentKind fromCode(int code) {
        if (code < 0 || code >= values().length) {
            throw new IllegalArgumentException("the content has kind " + code + ", which needs a later release");
        }
        return values()[code];
    }

    /** The value in roots and links. */
    @SuppressWarnings("EnumOrdinal")
    int getCode() {
        return ordinal();
    }
}
