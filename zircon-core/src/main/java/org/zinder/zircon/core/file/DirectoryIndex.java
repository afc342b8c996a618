package org.zinder.zircon.core.file;

import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The table at the start of a directory's content, which locates the page of any path. Pages of sorted entries follow
 * it, and then the files in the same order. An entry has a size and no offset, so files cannot overlap, and there are
 * no nested listings: a directory never expands to more bytes than its content has.
 */
public final class DirectoryIndex {
    public static final int HEADER_BYTES = 1 + Integer.BYTES;
    public static final int MAX_ENTRY_COUNT = 1_000_000;

    static final byte VERSION = 1;
    static final int MAX_TABLE_BYTES = 1 << 20;
    static final int MAX_PAGE_BYTES = 16_384;

    private final List<Page> pages;
    private final long dataOffset;
    private final long sizeBytes;

    /**
     * A page occupies {@code length} bytes at {@code offset} of the content. Its files occupy {@code dataBytes}, from
     * {@code dataStart} bytes after the end of the listing.
     */
    public record Page(String firstPath, int entryCount, long offset, int length, long dataStart, long dataBytes) {}

    private DirectoryIndex(List<Page> pages, long dataOffset, long sizeBytes) {
        this.pages = pages;
        this.dataOffset = dataOffset;
        this.sizeBytes = sizeBytes;
    }

    /** The length of the table that follows the first {@link #HEADER_BYTES} bytes. */
    public static int decodeTableLength(byte[] header, long maxContentBytes) {
        require(header.length == HEADER_BYTES && header[0] == VERSION, "the directory lacks a header of version 1");
        int tableBytes = ByteBuffer.wrap(header).getInt(1);
        require(tableBytes >= 0 && tableBytes <= MAX_TABLE_BYTES, "the directory's page table exceeds 1 MiB");
        require(HEADER_BYTES + tableBytes <= maxContentBytes, "the directory's page table exceeds its content");
        return tableBytes;
    }

    public static DirectoryIndex decodeTable(byte[] table) {
        ByteBuffer buffer = ByteBuffer.wrap(table);
        List<Page> pages = new ArrayList<>();
        long offset = (long) HEADER_BYTES + table.length;
        long dataBytes = 0;
        int entryCount = 0;
        while (buffer.hasRemaining()) {
            Page page = readPage(buffer, offset, dataBytes);
            require(
                    pages.isEmpty() || EntryPaths.compare(pages.getLast().firstPath(), page.firstPath()) < 0,
                    "the directory's pages are not sorted");
            pages.add(page);
            offset += page.length();
            dataBytes += page.dataBytes();
            entryCount += page.entryCount();
            require(entryCount <= MAX_ENTRY_COUNT, "the directory has more than 1,000,000 entries");
        }
        return new DirectoryIndex(List.copyOf(pages), offset, offset + dataBytes);
    }

    private static Page readPage(ByteBuffer buffer, long offset, long dataStart) {
        try {
            Page page = new Page(
                    Strings.read(buffer), buffer.getShort(), offset, buffer.getShort(), dataStart, buffer.getLong());
            require(
                    page.entryCount() > 0 && page.length() > 0 && page.length() <= MAX_PAGE_BYTES,
                    "a directory page is empty or exceeds 16 KiB");
            require(
                    page.dataBytes() >= 0 && page.dataBytes() <= FileLayout.MAX_SIZE_BYTES,
                    "the files of a directory page exceed 16 TiB");
            return page;
        } catch (BufferUnderflowException e) {
            throw new MalformedContentException("the directory's page table is truncated");
        }
    }

    public List<Page> getPages() {
        return pages;
    }

    /** Where the listing ends and the first file starts. */
    public long getDataOffset() {
        return dataOffset;
    }

    public void verifySize(long contentSizeBytes) {
        require(contentSizeBytes == sizeBytes, "the directory's listing does not match the size of its content");
    }

    /** The index of the last page that starts at or before {@code path}, or 0. */
    public int findPageIndex(String path) {
        int low = 0;
        int high = pages.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (EntryPaths.compare(pages.get(middle).firstPath(), path) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** How many consecutive pages, up to {@code maxCount}, can hold paths that start with {@code prefix}. */
    public int countPages(int firstPageIndex, String prefix, int maxCount) {
        return (int) pages.stream()
                .skip(firstPageIndex)
                .limit(maxCount)
                .takeWhile(
                        page -> page.firstPath().startsWith(prefix) || EntryPaths.compare(page.firstPath(), prefix) < 0)
                .count();
    }

    /** The total length of {@code pageCount} consecutive pages. */
    public long getLength(int firstPageIndex, int pageCount) {
        return pages.subList(firstPageIndex, firstPageIndex + pageCount).stream()
                .mapToLong(Page::length)
                .sum();
    }

    /** Decodes and validates the entries of page {@code pageIndex}. */
    public List<FileEntry> decodePage(int pageIndex, byte[] bytes) {
        Page page = pages.get(pageIndex);
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        List<FileEntry> entries = new ArrayList<>();
        long offset = dataOffset + page.dataStart();
        long endOffset = offset + page.dataBytes();
        while (entries.size() < page.entryCount()) {
            FileEntry entry = readEntry(buffer, offset, endOffset - offset);
            require(
                    entries.isEmpty()
                            ? entry.path().equals(page.firstPath())
                            : EntryPaths.compare(entries.getLast().path(), entry.path()) < 0,
                    "the directory's entries are not sorted");
            entries.add(entry);
            offset = entry.getEndOffset();
        }
        require(offset == endOffset && !buffer.hasRemaining(), "a directory page contradicts the page table");
        require(
                pageIndex + 1 == pages.size()
                        || EntryPaths.compare(
                                        entries.getLast().path(),
                                        pages.get(pageIndex + 1).firstPath())
                                < 0,
                "the directory's pages overlap");
        return entries;
    }

    private static FileEntry readEntry(ByteBuffer buffer, long offset, long maxSizeBytes) {
        try {
            FileEntry entry = new FileEntry(Strings.read(buffer), offset, buffer.getLong());
            require(EntryPaths.isValid(entry.path()), EntryPaths.RULES);
            require(
                    entry.sizeBytes() >= 0 && entry.sizeBytes() <= (entry.isEmptyDirectory() ? 0 : maxSizeBytes),
                    "the size of a directory entry contradicts the page table");
            return entry;
        } catch (BufferUnderflowException e) {
            throw new MalformedContentException("a directory page is truncated");
        }
    }
}
