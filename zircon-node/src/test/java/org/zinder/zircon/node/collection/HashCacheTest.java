package org.zinder.zircon.node.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinder.zircon.core.collection.ContentHash;
import org.zinder.zircon.node.client.LocalSource;
import org.zinder.zircon.node.client.SourceFile;

class HashCacheTest {
    private static final Instant LATER = Instant.MAX;

    @TempDir
    Path input;

    @TempDir
    Path state;

    private Path path;

    @BeforeEach
    void createFile() throws IOException {
        path = Files.writeString(input.resolve("a.txt"), "first");
    }

    @Test
    void cachedFileIsNotReadAndItsHashIsNotStoredInTheClear() throws IOException {
        SourceFile file = scanFile();
        ContentHash hash = getHash(file, LATER);
        Files.delete(path);
        assertThat(getHash(file, LATER)).isEqualTo(hash);
        assertThat(HexFormat.of().formatHex(Files.readAllBytes(getCachePath())))
                .doesNotContain(HexFormat.of().formatHex(hash.toBytes(), 0, 8));
    }

    @Test
    void modifiedFileOfTheSameSizeIsReadAgain() throws IOException {
        ContentHash hash = getHash(scanFile(), LATER);
        Files.setLastModifiedTime(Files.writeString(path, "other"), FileTime.fromMillis(1000));
        assertThat(getHash(scanFile(), LATER))
                .isEqualTo(scanFile().computeHash())
                .isNotEqualTo(hash);
    }

    @Test
    void recentlyChangedFileIsNotCached() throws IOException {
        getHash(
                scanFile(),
                scanFile().changeTime().toInstant().plus(HashCache.MIN_FILE_AGE).minusSeconds(1));
        assertThat(state).isEmptyDirectory();
    }

    @Test
    void damagedRecordIsIgnored() throws IOException {
        ContentHash hash = getHash(scanFile(), LATER);
        byte[] record = Files.readAllBytes(getCachePath());
        record[20] ^= 1;
        Files.write(getCachePath(), record);
        assertThat(getHash(scanFile(), LATER)).isEqualTo(hash);
    }

    private SourceFile scanFile() throws IOException {
        return new LocalSource(input, null).listFiles().getFirst();
    }

    private Path getCachePath() {
        return state.toFile().listFiles()[0].toPath();
    }

    private ContentHash getHash(SourceFile file, Instant now) throws IOException {
        HashCache cache = new HashCache(state, input, now);
        ContentHash hash = cache.getHash(file);
        cache.saveUsedRecords();
        return hash;
    }
}
