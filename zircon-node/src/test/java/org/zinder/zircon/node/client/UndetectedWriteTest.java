package org.zinder.zircon.node.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.node.transfer.Transfers.createContent;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.node.transfer.TransferException;

/** A write that changes no timestamp, as one through a memory mapping whose page is already dirty. */
@Timeout(120)
class UndetectedWriteTest extends ClientFixture {
    private static final int CHANGED_BLOCK_INDEX = 40;

    @Test
    @ExpectedToFail(
            value = "only the hash at the end of the file detects the write, after its block has been sent",
            withExceptions = AssertionError.class)
    void linkOfARestoredFileDecryptsNoBlockOfAKilledAttempt() throws Exception {
        byte[] content = createContent(4_000_000);
        Path file = Files.write(input.resolve("a.db"), content);
        UploadSource source = new LocalSource(file, null).toUploadSource();
        String token = interruptUpload(source);

        byte[] changedContent = content.clone();
        int offset = CHANGED_BLOCK_INDEX * ChunkCipher.BLOCK_BYTES;
        changedContent[offset]++;
        Files.write(file, changedContent);
        // The timestamps from after the write, with the hash from before it, equal a write that changed no timestamp.
        SourceFile scanned = SourceFile.fromAttributes(file, "", Files.readAttributes(file, BasicFileAttributes.class));
        try (InputStream stream =
                new SourceStream(List.of(new SourceStream.HashedFile(scanned, source.contentHash())))) {
            // A killed command sends a part of the file, and neither replaces nor deletes its token.
            InputStream sentPart = new ByteArrayInputStream(stream.readNBytes(3_000_000));
            requireFailure(() -> client.publish(source.metadata(), sentPart, null, source.contentHash(), token));
        }

        FileLink link = uploadPath(Files.write(file, content)).link();

        byte[] changedBlock = Arrays.copyOfRange(changedContent, offset, offset + ChunkCipher.BLOCK_BYTES);
        assertThat(network.getInsertedKeys())
                .doesNotContain(new ChunkCipher(link.fileKey())
                        .encrypt(0, CHANGED_BLOCK_INDEX, changedBlock)
                        .getKey());
    }

    /** Returns the saved resume token, whose prefix ends before {@link #CHANGED_BLOCK_INDEX}. */
    private String interruptUpload(UploadSource source) throws Exception {
        CompletableFuture<InsertResult> outage = new CompletableFuture<>();
        network.stallInsertsAfter(CHANGED_BLOCK_INDEX / 2, outage);
        Uploader uploader = new Uploader(client, state, (_, _) -> {
            if (state.toFile().list().length > 0) {
                outage.complete(InsertResult.RETRY_LATER);
            }
        });
        requireFailure(() -> uploader.upload(source));
        network.limitInserts(Integer.MAX_VALUE);
        return new ResumeFile(state, client.getEndpoint(), source.resumeId()).readToken();
    }

    /** Throws no {@link AssertionError}, which would count as the expected failure. */
    private static void requireFailure(Callable<FileLink> upload) throws Exception {
        try {
            upload.call();
        } catch (TransferException _) {
            return;
        }
        throw new IllegalStateException("the incomplete upload returned a link");
    }
}
