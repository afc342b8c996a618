package org.zinder.zircon.node.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.zinder.zircon.core.file.ContentKind;
import org.zinder.zircon.core.file.DirectoryIndex;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.Manifest;
import org.zinder.zircon.core.file.Metadata;

/**
 * An open link. Methods block, and throw {@link TransferException} for a network failure or {@link
 * org.zinder.zircon.core.file.MalformedContentException} for invalid content. Close all streams before closing this.
 */
public final class Publication implements AutoCloseable {
    /** A page holds about this many entries with paths of typical length. */
    private static final int TYPICAL_ENTRIES_PER_PAGE = 200;

    private final SharedContent content;
    private final Manifest manifest;
    private final Runnable onClose;
    private final AtomicBoolean closed = new AtomicBoolean();

    Publication(SharedContent content, Manifest manifest, Runnable onClose) {
        this.content = content;
        this.manifest = manifest;
        this.onClose = onClose;
    }

    /** The permanent link, also if a name was opened. */
    public FileLink getLink() {
        return content.getLink();
    }

    public Metadata getMetadata() {
        return manifest.getMetadata();
    }

    public long getSizeBytes() {
        return manifest.getLayout().sizeBytes();
    }

    /** The whole content. For a directory that is its packed form: the listing, then all files. */
    public FileEntry getContent() {
        return new FileEntry(getMetadata().name(), 0, getSizeBytes());
    }

    /** The file at {@code path}. A link to a single file has only the empty path and its own name. */
    public Optional<FileEntry> findFile(String path) throws IOException {
        if (!isDirectory()) {
            return path.isEmpty() || path.equals(getMetadata().name()) ? Optional.of(getContent()) : Optional.empty();
        }
        if (!EntryPaths.isValid(path) || path.endsWith("/")) {
            return Optional.empty();
        }
        return Optional.ofNullable(new EntryCursor(content, path, path, 1).readEntry())
                .filter(entry -> entry.path().equals(path));
    }

    /** Whether {@code path} is a subdirectory, or the empty path of a directory link. */
    public boolean containsDirectory(String path) throws IOException {
        return isDirectory()
                && (path.isEmpty()
                        || !listEntries(EntryPaths.toPrefix(path), "", 1).isEmpty());
    }

    /** Up to {@code limit} entries, in order, whose full paths start with {@code prefix} and follow {@code afterPath}. */
    public List<FileEntry> listEntries(String prefix, String afterPath, int limit) throws IOException {
        List<FileEntry> entries = new ArrayList<>();
        if (!isDirectory()) {
            return entries;
        }
        EntryCursor cursor = new EntryCursor(content, prefix, afterPath + '\0', 1 + limit / TYPICAL_ENTRIES_PER_PAGE);
        for (FileEntry entry; entries.size() < limit && (entry = cursor.readEntry()) != null; ) {
            entries.add(entry);
        }
        return entries;
    }

    /** Streams all entries whose full paths start with {@code prefix}, in order and in bounded memory. */
    public void forEachEntry(String prefix, Consumer<FileEntry> action) throws IOException {
        if (isDirectory()) {
            EntryCursor cursor = new EntryCursor(content, prefix, "", Integer.MAX_VALUE);
            for (FileEntry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
                action.accept(entry);
            }
        }
    }

    /** Streams {@code length} bytes from {@code offset} of {@code file}. The stream belongs to one thread. */
    public InputStream openRange(FileEntry file, long offset, long length) throws IOException {
        Objects.checkFromIndexSize(offset, length, file.sizeBytes());
        Objects.checkFromIndexSize(file.offset(), file.sizeBytes(), getSizeBytes());
        return content.openRange(file.offset() + offset, length);
    }

    /** Counts the replicas of the file at {@code path}, or of each file below it, and of the manifest. */
    public HealthSummary check(String path, Consumer<FileHealth> onFile) throws IOException {
        Optional<FileEntry> file = findFile(path);
        if (file.isEmpty() && !containsDirectory(path)) {
            throw new TransferException(TransferException.Reason.NOT_FOUND, "the link contains no such path");
        }
        try (HealthCheck check =
                new HealthCheck(content.getTree(), file.orElse(getContent()).getEndOffset())) {
            if (file.isPresent()) {
                onFile.accept(check.checkFile(file.get()));
            } else {
                checkDirectory(check, EntryPaths.toPrefix(path), onFile);
            }
            return check.finish();
        }
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            onClose.run();
        }
    }

    private void checkDirectory(HealthCheck check, String prefix, Consumer<FileHealth> onFile) throws IOException {
        DirectoryIndex index = content.getDirectoryIndex();
        check.checkRange(new FileEntry("", 0, index.getDataOffset()));
        EntryCursor cursor =
                new EntryCursor(content, prefix, "", index.getPages().size());
        for (FileEntry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
            if (!entry.isEmptyDirectory()) {
                onFile.accept(check.checkFile(entry));
            }
        }
    }

    private boolean isDirectory() {
        return getMetadata().kind() == ContentKind.DIRECTORY;
    }
}
