package org.zinder.zircon.core.file;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/** Builds the listing that {@link DirectoryIndex} reads. The files must follow it in the order of their entries. */
public final class DirectoryEncoder {
    private final ByteArrayOutputStream table = new ByteArrayOutputStream();
    private final ByteArrayOutputStream pages = new ByteArrayOutputStream();
    private final ByteBuffer page = ByteBuffer.allocate(DirectoryIndex.MAX_PAGE_BYTES);
    private String firstPathOfPage = "";
    private String previousPath = "";
    private int entryCount;
    private int pageEntryCount;
    private long pageDataBytes;

    /** Adds a file, or an empty directory if {@code path} ends in a slash, in {@link EntryPaths#compare} order. */
    public void addEntry(String path, long sizeBytes) {
        if (!EntryPaths.isValid(path)) {
            throw new IllegalArgumentException(EntryPaths.RULES);
        }
        if (EntryPaths.compare(previousPath, path) >= 0) {
            throw new IllegalArgumentException("paths must be distinct and added in ascending order");
        }
        if (++entryCount > DirectoryIndex.MAX_ENTRY_COUNT) {
            throw new IllegalArgumentException(
                    "a directory has at most " + DirectoryIndex.MAX_ENTRY_COUNT + " entries");
        }
        if (Strings.getEncodedSize(path) + Long.BYTES > page.remaining()) {
            finishPage();
        }
        if (pageEntryCount++ == 0) {
            firstPathOfPage = path;
        }
        Strings.write(page, path).putLong(sizeBytes);
        pageDataBytes += sizeBytes;
        previousPath = path;
    }

    public byte[] finish() {
        if (pageEntryCount > 0) {
            finishPage();
        }
        if (table.size() > DirectoryIndex.MAX_TABLE_BYTES) {
            throw new IllegalArgumentException("the paths need a page table of " + table.size()
                    + " bytes, and the limit is " + DirectoryIndex.MAX_TABLE_BYTES
                    + "; shorten the paths, or publish the subdirectories separately");
        }
        return ByteBuffer.allocate(DirectoryIndex.HEADER_BYTES + table.size() + pages.size())
                .put(DirectoryIndex.VERSION)
                .putInt(table.size())
                .put(table.toByteArray())
                .put(pages.toByteArray())
                .array();
    }

    private void finishPage() {
        ByteBuffer row = ByteBuffer.allocate(Strings.getEncodedSize(firstPathOfPage) + 2 * Short.BYTES + Long.BYTES);
        Strings.write(row, firstPathOfPage)
                .putShort((short) pageEntryCount)
                .putShort((short) page.position())
                .putLong(pageDataBytes);
        table.writeBytes(row.array());
        pages.write(page.array(), 0, page.position());
        page.clear();
        pageEntryCount = 0;
        pageDataBytes = 0;
    }
}
