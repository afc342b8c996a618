package org.zinder.zircon.core.file;

import org.jspecify.annotations.Nullable;

/**
 * A file's path, and the range of a link's content that holds its bytes.
 *
 * @param source the link that has the bytes, or null if that is the link which lists the entry
 */
public record FileEntry(
        String path, long offset, long sizeBytes, @Nullable FileLink source) {
    public FileEntry(String path, long offset, long sizeBytes) {
        this(path, offset, sizeBytes, null);
    }

    public String getName() {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    public String getMediaType() {
        return MediaTypes.getForName(getName());
    }

    public boolean isEmptyDirectory() {
        return path.endsWith("/");
    }

    public long getEndOffset() {
        return offset + sizeBytes;
    }

    /** Omits the path, so that no log line or exception message can contain a name. */
    @Override
    public String toString() {
        return "FileEntry[offset=" + offset + ", sizeBytes=" + sizeBytes + "]";
    }
}
