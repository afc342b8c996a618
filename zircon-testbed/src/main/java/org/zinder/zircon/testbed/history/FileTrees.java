package org.zinder.zircon.testbed.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Operations on the sources and outputs of commands. A {@code root} is a file or a directory. */
final class FileTrees {
    private FileTrees() {}

    /** Returns no file if {@code root} is missing, or a command renames a part of it meanwhile. */
    static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        } catch (NoSuchFileException | UncheckedIOException e) {
            return List.of();
        }
    }

    /** Covers the relative path and the bytes of each file. */
    static String computeDigest(Path root) throws IOException {
        StringBuilder listing = new StringBuilder();
        for (Path file : listFiles(root)) {
            listing.append(root.relativize(file)).append('\0').append(Item.computeDigest(Files.readAllBytes(file)));
        }
        return Item.computeDigest(listing.toString().getBytes(UTF_8));
    }

    static void writeZeros(Path file, long offset, int length) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(length), offset);
        }
    }
}
