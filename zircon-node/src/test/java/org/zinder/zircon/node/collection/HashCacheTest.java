package org.zinder.zircon.node.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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
    void cacheNameDoesNotDependOnTheSourcePath() throws IOException {
        Path original = Files.createDirectory(input.resolve("original"));
        Path renamed = input.resolve("renamed");
        SourceFile file = scanFile();
        input = original;
        getHash(file, LATER);

        input = Files.move(original, renamed);
        getHash(file, LATER);

        assertThat(state.toFile().list()).hasSize(1);
    }

    @Test
    void modifiedFileOfTheSameSizeIsReadAgain() throws IOException {
        ContentHash hash = getHash(scanFile(), LATER);
        Files.setLastModifiedTime(Files.writeString(path, "other"), FileTime.fromMillis(1000));
        assertThat(getHash(scanFile(), LATER))
                .isEqualTo(scanFile().computeHash())
                .isNotEqualTo(hash);
    }

    /** Renaming a directory changes no timestamp of its files, so only the identity tells the two apart. */
    @Test
    void otherFileWithTheSamePathSizeAndTimestampsIsReadAgain() throws IOException {
        SourceFile first = scanFile();
        getHash(first, LATER);
        Files.move(Files.writeString(state.resolve("other"), "other"), path, StandardCopyOption.REPLACE_EXISTING);
        SourceFile replaced = new SourceFile(
                path,
                "a.txt",
                first.sizeBytes(),
                first.modifiedTime(),
                first.changeTime(),
                scanFile().identity());
        Files.delete(path);

        assertThatThrownBy(() -> getHash(replaced, LATER)).isInstanceOf(NoSuchFileException.class);
    }

    @Test
    void renumberedFileIsJudgedByItsContentAndNotCached() throws IOException {
        SourceFile file = scanFile();
        SourceFile renumbered =
                new SourceFile(path, "a.txt", file.sizeBytes(), file.modifiedTime(), file.changeTime(), "other");

        renumbered.requireContent(getHash(renumbered, LATER));

        assertThat(state).isEmptyDirectory();
        assertThatThrownBy(() -> renumbered.requireContent(new ContentHash(new byte[ContentHash.SIZE_BYTES])))
                .hasMessageContaining("changed");
    }

    @Test
    void discardedRecordIsNotUsedAgain() throws IOException {
        SourceFile file = scanFile();
        getHash(file, LATER);
        new HashCache(state, input, LATER).discardRecord(file);
        Files.delete(path);

        assertThatThrownBy(() -> getHash(file, LATER)).isInstanceOf(NoSuchFileException.class);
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
