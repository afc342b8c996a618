package org.zinder.zircon.node.client;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.zinder.zircon.core.file.DirectoryIndex;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.node.transfer.TransferException;

/** Unpacks the entries below a prefix. They are adjacent in the content, so one sequential request delivers them all. */
final class DirectoryExtractor {
    private final ResumingStream stream;
    private final String prefix;
    private final Path root;
    private final List<FileEntry> entries = new ArrayList<>();
    private Path createdDirectory;

    /** Reads the listing from {@code stream}, which is at offset 0. */
    DirectoryExtractor(ResumingStream stream, String prefix, Path root) throws IOException {
        this.stream = stream;
        this.prefix = prefix;
        this.root = root;
        createdDirectory = root;
        int tableBytes = DirectoryIndex.decodeTableLength(
                stream.readBytes(DirectoryIndex.HEADER_BYTES),
                stream.getContent().sizeBytes());
        stream.seekRange(DirectoryIndex.HEADER_BYTES, tableBytes);
        DirectoryIndex index = DirectoryIndex.decodeTable(stream.readBytes(tableBytes));
        index.verifySize(stream.getContent().sizeBytes());
        readEntries(index);
    }

    private void readEntries(DirectoryIndex index) throws IOException {
        int firstPageIndex = index.findPageIndex(prefix);
        int pageCount = index.countPages(firstPageIndex, prefix, Integer.MAX_VALUE);
        if (pageCount > 0) {
            stream.seekRange(index.getPages().get(firstPageIndex).offset(), index.getLength(firstPageIndex, pageCount));
        }
        for (int pageIndex = firstPageIndex; pageIndex < firstPageIndex + pageCount; pageIndex++) {
            index
                    .decodePage(
                            pageIndex,
                            stream.readBytes(index.getPages().get(pageIndex).length()))
                    .stream()
                    .filter(entry -> entry.path().startsWith(prefix))
                    .forEach(entries::add);
        }
    }

    long getFileCount() {
        return entries.stream().filter(entry -> !entry.isEmptyDirectory()).count();
    }

    long getSizeBytes() {
        return entries.isEmpty()
                ? 0
                : entries.getLast().getEndOffset() - entries.getFirst().offset();
    }

    /** Writes what is missing below the root, and returns the number of bytes that were there already. */
    long extractMissing(ProgressListener listener) throws IOException {
        Files.createDirectories(root);
        int firstIndex = 0;
        while (firstIndex < entries.size() && isComplete(entries.get(firstIndex))) {
            firstIndex++;
        }
        if (firstIndex == entries.size()) {
            return getSizeBytes();
        }
        FileEntry first = entries.get(firstIndex);
        long presentBytes = Files.isRegularFile(resolvePath(first)) ? Files.size(resolvePath(first)) : 0;
        if (presentBytes > first.sizeBytes()) {
            throw discardConflictingContent();
        }
        long resumeOffset = first.offset() + presentBytes;
        try {
            stream.seekRange(resumeOffset, entries.getLast().getEndOffset() - resumeOffset);
            writeEntry(first, first.sizeBytes() - presentBytes, CREATE, listener);
            for (FileEntry entry : entries.subList(firstIndex + 1, entries.size())) {
                writeEntry(entry, entry.sizeBytes(), CREATE_NEW, listener);
            }
        } catch (FileAlreadyExistsException e) {
            throw discardConflictingContent();
        } catch (TransferException e) {
            throw e.getReason() == TransferException.Reason.NOT_FOUND ? describeLostFile(e) : e;
        }
        return resumeOffset - entries.getFirst().offset();
    }

    private TransferException describeLostFile(TransferException notFound) {
        FileEntry lostEntry = entries.stream()
                .filter(entry -> entry.getEndOffset() > stream.getOffset())
                .findFirst()
                .orElseThrow();
        return new TransferException(
                notFound.getReason(),
                lostEntry.path() + ": " + notFound.getMessage()
                        + "; 'zircon check' lists the state of each file, and LINK/PATH selects a readable one");
    }

    /** Resuming would take one of two conflicting files for the other. */
    private IOException discardConflictingContent() throws IOException {
        LocalFiles.deleteRecursively(root);
        return new IOException("two paths of the directory name the same file on this file system");
    }

    private boolean isComplete(FileEntry entry) throws IOException {
        Path path = resolvePath(entry);
        return entry.isEmptyDirectory()
                ? Files.isDirectory(path)
                : Files.isRegularFile(path) && Files.size(path) == entry.sizeBytes();
    }

    private void writeEntry(FileEntry entry, long length, OpenOption creation, ProgressListener listener)
            throws IOException {
        Path path = resolvePath(entry);
        Path directory = entry.isEmptyDirectory() ? path : Objects.requireNonNull(path.getParent());
        if (!directory.equals(createdDirectory)) {
            Files.createDirectories(directory);
            createdDirectory = directory;
        }
        if (!entry.isEmptyDirectory()) {
            long startOffset = entries.getFirst().offset();
            try (OutputStream output = Files.newOutputStream(path, creation, APPEND)) {
                stream.copyTo(output, length, offset -> listener.onProgress(offset - startOffset, getSizeBytes()));
            }
        }
    }

    private Path resolvePath(FileEntry entry) throws IOException {
        return LocalFiles.resolveInside(root, entry.path().substring(prefix.length()));
    }
}
