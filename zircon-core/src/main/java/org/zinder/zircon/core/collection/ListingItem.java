package org.zinder.zircon.core.collection;

import org.zinder.zircon.core.file.FileEntry;

/**
 * A file or subdirectory in a listing or a search result.
 *
 * @param path relative to the link; that of a directory ends in a slash
 * @param sizeBytes for a directory, the total of all files below it
 * @param fileCount 1 for a file
 */
public record ListingItem(String path, long sizeBytes, long fileCount, Description description) {
    public static ListingItem ofFile(FileEntry file, Description description) {
        return new ListingItem(file.path(), file.sizeBytes(), file.isEmptyDirectory() ? 0 : 1, description);
    }

    public boolean isDirectory() {
        return path.endsWith("/");
    }

    /** The text whose words a search matches. */
    String getSearchText() {
        return String.join(
                " ", path, description.title(), description.author(), description.year(), description.language());
    }

    /** Omits the path, so that no log line or exception message can contain a name. */
    @Override
    public String toString() {
        return "ListingItem[sizeBytes=" + sizeBytes + ", fileCount=" + fileCount + "]";
    }
}
