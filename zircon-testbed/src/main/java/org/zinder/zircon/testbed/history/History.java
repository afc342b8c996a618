package org.zinder.zircon.testbed.history;

import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A history file, one JSON event per line, and the clock of its events. Thread-safe. */
public final class History implements Closeable {
    static final int VERSION = 2;
    static final JsonMapper JSON = new JsonMapper();

    private final long originNanos = System.nanoTime();
    private final BufferedWriter writer;

    History(Path file) throws IOException {
        writer = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    }

    /** Reads a history, and throws {@link IllegalArgumentException} if {@code file} is not one of this version. */
    public static List<Event> readEvents(Path file) throws IOException {
        List<Event> events;
        try (Stream<String> lines = Files.lines(file)) {
            events = lines.map(line -> JSON.readValue(line, Event.class)).toList();
        } catch (JacksonException | UncheckedIOException e) {
            throw new IllegalArgumentException(file + " has a line that is not a history event", e);
        }
        if (events.isEmpty() || !(events.getFirst() instanceof Event.Header header) || header.version() != VERSION) {
            throw new IllegalArgumentException(file + " does not start with a history header of version " + VERSION);
        }
        return events;
    }

    long getTimeMicros() {
        return (System.nanoTime() - originNanos) / 1_000;
    }

    synchronized void append(Event event) {
        try {
            writer.write(JSON.writeValueAsString(event));
            writer.newLine();
            writer.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        writer.close();
    }
}
