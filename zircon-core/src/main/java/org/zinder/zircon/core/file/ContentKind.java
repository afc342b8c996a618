package org.zinder.zircon.core.file;

/** How the content of a link is interpreted. */
public enum ContentKind {
    FILE,
    /** A listing, followed by the concatenated files. See {@link DirectoryIndex}. */
    DIRECTORY
}
