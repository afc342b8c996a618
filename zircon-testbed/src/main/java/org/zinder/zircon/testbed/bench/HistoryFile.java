package org.zinder.zircon.testbed.bench;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Writes and reads histories. After a crash or a power loss, a file is readable up to its last {@link #sync}. */
final class HistoryFile implements Closeable {
    static final String SUFFIX = ".jsonl.gz";

    private static final JsonMapper MAPPER = new JsonMapper();

    private final Path path;
    private final FileOutputStream file;
    private final GZIPOutputStream compressed;

    private HistoryFile(Path path) throws IOException {
        this.path = path;
        file = new FileOutputStream(path.toFile());
        compressed = new GZIPOutputStream(file, true);
    }

    static HistoryFile create(Path directory, HistoryEntry.Header header) throws IOException {
        Files.createDirectories(directory);
        HistoryFile history = new HistoryFile(
                directory.resolve("host" + header.hostIndex() + "-" + header.step() + "-" + header.id() + SUFFIX));
        history.append(header);
        history.sync();
        return history;
    }

    /** The files among {@code paths}, and the history files below the directories among them. */
    static List<Path> findFiles(List<Path> paths) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path path : paths) {
            try (Stream<Path> tree = Files.walk(path)) {
                tree.filter(file -> file.equals(path) || file.toString().endsWith(SUFFIX))
                        .filter(Files::isRegularFile)
                        .sorted()
                        .forEach(files::add);
            }
        }
        return files;
    }

    /** Returns the complete lines of {@code path}, of which the first is a header. */
    static List<HistoryEntry> readEntries(Path path) throws IOException {
        List<HistoryEntry> entries = new ArrayList<>();
        try (InputStream input = new BufferedInputStream(new GZIPInputStream(Files.newInputStream(path)))) {
            ByteArrayOutputStream line = new ByteArrayOutputStream();
            for (int value = input.read(); value >= 0; value = input.read()) {
                line.write(value);
                if (value == '\n') {
                    entries.add(MAPPER.readValue(line.toByteArray(), HistoryEntry.class));
                    line.reset();
                }
            }
        } catch (EOFException truncated) {
            // The missing End entry marks the history as incomplete.
        } catch (ZipException | JacksonException e) {
            throw new IllegalArgumentException(path + " is not a valid history file: " + e.getMessage(), e);
        }
        if (entries.isEmpty()
                || !(entries.getFirst() instanceof HistoryEntry.Header header)
                || header.version() != HistoryEntry.VERSION) {
            throw new IllegalArgumentException(path + " has no history header of version " + HistoryEntry.VERSION);
        }
        return entries;
    }

    Path getPath() {
        return path;
    }

    synchronized void append(HistoryEntry entry) throws IOException {
        compressed.write(MAPPER.writerFor(HistoryEntry.class).writeValueAsBytes(entry));
        compressed.write('\n');
    }

    synchronized void sync() throws IOException {
        compressed.flush();
        file.getFD().sync();
    }

    @Override
    public synchronized void close() throws IOException {
        try (compressed) {
            compressed.finish();
            file.getFD().sync();
        }
    }
}
