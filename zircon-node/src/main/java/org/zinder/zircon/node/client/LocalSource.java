package org.zinder.zircon.node.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.DirectoryEncoder;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.core.model.Sha256;
import org.zinder.zircon.node.files.FileErrors;
import org.zinder.zircon.node.transfer.BlockInputStream;

/** A local file or directory to publish. Scanning finds unreadable files and invalid names before anything is sent. */
public final class LocalSource {
    private static final int BUFFER_BYTES = 65_536;

    private record Entry(Path path, String relativePath, long sizeBytes, FileTime modifiedTime, FileTime changeTime) {}

    private final Path givenPath;
    private final Path root;
    private final SourceFilter filter;
    private final Metadata metadata;
    private final List<Entry> entries = new ArrayList<>();
    private final SortedMap<Path, SourceFilter.Reason> skippedPaths = new TreeMap<>();
    private final Map<Path, byte[]> digests = new HashMap<>();
    private final byte[] listing;

    /** Scans {@code path} without its hidden files. It is published as {@code name}, or under its own name if that is null. */
    public LocalSource(Path path, @Nullable String name) throws IOException {
        this(path, name, new SourceFilter(false, List.of()));
    }

    /** {@code filter} applies to what is inside a directory, and never to {@code path} itself. */
    public LocalSource(Path path, @Nullable String name, SourceFilter filter) throws IOException {
        this.filter = filter;
        givenPath = path;
        root = path.toRealPath();
        Path ownName = path.toAbsolutePath().normalize().getFileName();
        String publishedName = name != null ? name : ownName == null ? "" : ownName.toString();
        if (Files.isDirectory(root)) {
            metadata = Metadata.ofDirectory(publishedName);
            scanDirectory(root, "");
            listing = encodeListing();
        } else {
            metadata = Metadata.ofFile(publishedName);
            addFile(root, publishedName, Files.readAttributes(root, BasicFileAttributes.class));
            listing = new byte[0];
        }
    }

    public Metadata getMetadata() {
        return metadata;
    }

    /** What the filter left out of the directory. */
    public SortedMap<Path, SourceFilter.Reason> getSkippedPaths() {
        return Collections.unmodifiableSortedMap(skippedPaths);
    }

    /** The paths that readers will see, in the order of the listing. That of an empty directory ends with a slash. */
    public List<String> listPublishedPaths() {
        return entries.stream().map(Entry::relativePath).toList();
    }

    /** Whether {@code file} is among those that would be published. */
    public boolean containsFile(Path file) throws IOException {
        return Files.isRegularFile(file) && entries.stream().map(Entry::path).anyMatch(file.toRealPath()::equals);
    }

    public long getFileCount() {
        return entries.stream()
                .filter(entry -> !entry.relativePath().endsWith("/"))
                .count();
    }

    /** The total size of the files. */
    public long getSizeBytes() {
        return entries.stream().mapToLong(Entry::sizeBytes).sum();
    }

    long getContentSizeBytes() {
        return listing.length + getSizeBytes();
    }

    Path getRoot() {
        return root;
    }

    /**
     * The file's bytes, or the directory's packed form. It fails if a file has changed since the scan. A write through
     * a memory mapping need not change a timestamp, so the first call hashes every file: two equal reads prove that the
     * file had this content between them.
     */
    InputStream openContent() throws IOException {
        for (Entry entry : entries) {
            if (!entry.relativePath().endsWith("/") && !digests.containsKey(entry.path())) {
                try (DigestInputStream file = openFile(entry)) {
                    FileErrors.runWithPath(entry.path(), () -> file.transferTo(OutputStream.nullOutputStream()));
                    digests.put(entry.path(), file.getMessageDigest().digest());
                }
            }
        }
        return new ContentStream();
    }

    private static DigestInputStream openFile(Entry entry) throws IOException {
        // Opening a pipe that has replaced the file would block.
        requireUnchanged(entry, true);
        return new DigestInputStream(
                Files.newInputStream(entry.path(), LinkOption.NOFOLLOW_LINKS), Sha256.createDigest());
    }

    private static void requireUnchanged(Entry entry, boolean hasExpectedContent) throws IOException {
        if (!hasExpectedContent
                || !Files.getLastModifiedTime(entry.path()).equals(entry.modifiedTime())
                || !readChangeTime(entry.path()).equals(entry.changeTime())) {
            throw new IOException(entry.path() + ": changed during the upload");
        }
    }

    private void scanDirectory(Path directory, String prefix) throws IOException {
        int previousCount = entries.size();
        try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
            for (Path child : children) {
                String relativePath = prefix + child.getFileName();
                BasicFileAttributes attributes =
                        Files.readAttributes(child, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
                Path givenChild = givenPath.resolve(root.relativize(child));
                Optional<SourceFilter.Reason> skipReason = filter.findSkipReason(givenChild, relativePath, attributes);
                if (skipReason.isPresent()) {
                    skippedPaths.put(givenChild, skipReason.get());
                    continue;
                }
                if (!EntryPaths.isValid(relativePath + "/")) {
                    throw new IllegalArgumentException(child + ": " + EntryPaths.RULES);
                }
                if (!hasDecodableName(child)) {
                    throw new IllegalArgumentException(
                            child + ": the name is not valid in the locale's encoding; both must be UTF-8");
                }
                if (attributes.isDirectory()) {
                    scanDirectory(child, relativePath + "/");
                } else {
                    addFile(child, relativePath, attributes);
                }
            }
        }
        if (entries.size() == previousCount && !prefix.isEmpty()) {
            entries.add(new Entry(directory, prefix, 0, FileTime.fromMillis(0), FileTime.fromMillis(0)));
        }
    }

    /** Java decodes each invalid byte of a name as U+FFFD, and a published name cannot be corrected. */
    private static boolean hasDecodableName(Path path) {
        String name = String.valueOf(path.getFileName());
        try {
            return !name.contains("\uFFFD") || path.resolveSibling(name).equals(path);
        } catch (InvalidPathException unencodable) {
            return false;
        }
    }

    private void addFile(Path path, String relativePath, BasicFileAttributes attributes) throws IOException {
        if (!Files.isReadable(path)) {
            throw new AccessDeniedException(path.toString());
        }
        entries.add(
                new Entry(path, relativePath, attributes.size(), attributes.lastModifiedTime(), readChangeTime(path)));
    }

    /** A program can restore a file's modification time, but not its {@code ctime}, which Windows does not expose. */
    private static FileTime readChangeTime(Path path) throws IOException {
        boolean isUnix = path.getFileSystem().supportedFileAttributeViews().contains("unix");
        return (FileTime) Files.getAttribute(path, isUnix ? "unix:ctime" : "lastModifiedTime");
    }

    private byte[] encodeListing() {
        entries.sort(Comparator.comparing(Entry::relativePath, EntryPaths::compare));
        DirectoryEncoder encoder = new DirectoryEncoder();
        entries.forEach(entry -> encoder.addEntry(entry.relativePath(), entry.sizeBytes()));
        return encoder.finish();
    }

    private final class ContentStream extends BlockInputStream {
        private final Iterator<Entry> remainingEntries = entries.stream()
                .filter(entry -> !entry.relativePath().endsWith("/"))
                .iterator();
        private final byte[] buffer = new byte[BUFFER_BYTES];
        private boolean listingSent;
        private @Nullable Entry currentEntry;
        private DigestInputStream currentFile =
                new DigestInputStream(InputStream.nullInputStream(), Sha256.createDigest());
        private long currentOffset;

        @Override
        protected @Nullable ByteBuffer readBlock() throws IOException {
            if (!listingSent) {
                listingSent = true;
                return ByteBuffer.wrap(listing);
            }
            if (currentEntry == null) {
                if (!remainingEntries.hasNext()) {
                    return null;
                }
                currentEntry = remainingEntries.next();
                currentFile = openFile(currentEntry);
                currentOffset = 0;
            }
            int count = FileErrors.callWithPath(
                    currentEntry.path(), () -> currentFile.readNBytes(buffer, 0, buffer.length));
            currentOffset += count;
            if (count < buffer.length || currentOffset > currentEntry.sizeBytes()) {
                finishFile(currentEntry);
            }
            return ByteBuffer.wrap(buffer, 0, count);
        }

        @Override
        public void close() throws IOException {
            currentFile.close();
        }

        private void finishFile(Entry entry) throws IOException {
            currentFile.close();
            currentEntry = null;
            requireUnchanged(
                    entry,
                    currentOffset == entry.sizeBytes()
                            && MessageDigest.isEqual(
                                    currentFile.getMessageDigest().digest(), digests.get(entry.path())));
        }
    }
}
