package org.zinder.zircon.core.file;

/** A file's path, and the range of a link's content that holds its bytes. */
public record FileEntry(String path, long offset, long sizeBytes) {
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
