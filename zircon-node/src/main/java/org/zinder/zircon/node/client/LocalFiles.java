package org.zinder.zircon.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.zinder.zircon.core.model.Sha256;

/** File system operations of the client. */
public final class LocalFiles {
    private static final int HASH_NAME_BYTES = 12;

    private LocalFiles() {}

    /** Deletes {@code root}, if it exists, and everything below it, without following symbolic links. */
    public static void deleteRecursively(Path root) throws IOException {
        if (Files.notExists(root)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        }
    }

    /** A file name that identifies {@code parts} without revealing them. */
    static String computeHashName(String... parts) {
        byte[] digest = Sha256.computeDigest(String.join("\0", parts).getBytes(UTF_8));
        return HexFormat.of().formatHex(digest, 0, HASH_NAME_BYTES);
    }

    /** Resolves a publisher's path. The format forbids {@code ..}; Windows also has backslashes and drive letters. */
    static Path resolveInside(Path directory, String relativePath) throws IOException {
        Path normalizedDirectory = directory.toAbsolutePath().normalize();
        if (!normalizedDirectory.resolve(relativePath).normalize().startsWith(normalizedDirectory)) {
            throw new IOException("the link contains a path that leaves the output directory on this system");
        }
        return directory.resolve(relativePath);
    }
}
