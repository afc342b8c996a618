package org.zinder.zircon.core.collection;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.table.Cursor;

/** Reads a directory of either version. A {@code prefix} is empty or a directory's path with its trailing slash. */
public interface DirectoryReader {
    /** Byte {@code fileOffset} of {@code file}. */
    record Position(FileEntry file, long fileOffset) {}

    Optional<CollectionEntry> findEntry(String path) throws IOException;

    /** Whether the subdirectory {@code prefix} exists. */
    boolean containsDirectory(String prefix) throws IOException;

    /** The files and empty directories in path order from {@code startPath} on. Here {@code prefix} may be any text. */
    Cursor<CollectionEntry> listEntries(String prefix, String startPath) throws IOException;

    /** The files and subdirectories directly in {@code prefix}, in path order. */
    Cursor<ListingItem> listChildren(String prefix) throws IOException;

    /** The total size of the files below {@code prefix}. */
    long getSizeBytes(String prefix) throws IOException;

    /** Finds byte {@code offset} of the concatenated files below {@code prefix}. */
    Position locateOffset(String prefix, long offset) throws IOException;

    /** Reports up to {@code limit} files that match {@code query}. */
    void searchFiles(SearchQuery query, int limit, Consumer<ListingItem> onMatch) throws IOException;
}
