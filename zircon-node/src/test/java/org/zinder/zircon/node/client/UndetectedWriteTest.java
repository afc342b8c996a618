package org.zinder.zircon.node.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinder.zircon.node.transfer.Transfers.assertFailure;
import static org.zinder.zircon.node.transfer.Transfers.createContent;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.node.transfer.TransferException;

/** A write that changes no timestamp, as one through a memory mapping whose page is already dirty. */
@Timeout(120)
class UndetectedWriteTest extends ClientFixture {
    private static final int CHANGED_BLOCK_INDEX = 40;
    private static final int CHANGED_OFFSET = CHANGED_BLOCK_INDEX * ChunkCipher.BLOCK_BYTES;

    private final byte[] content = createContent(4_000_000);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linkOfARestoredFileDecryptsNoBlockOfAKilledAttempt(boolean isPackMember) throws Exception {
        Path file = Files.write(input.resolve("a.db"), content);
        String token = interruptUpload(new LocalSource(file, null).toUploadSource());
        byte[] changedBlock = Arrays.copyOfRange(content, CHANGED_OFFSET, CHANGED_OFFSET + ChunkCipher.BLOCK_BYTES);
        changedBlock[0]++;

        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer mapping = channel.map(FileChannel.MapMode.READ_WRITE, CHANGED_OFFSET, 1, arena)
                    .asByteBuffer();
            // Only this first write to the page changes the timestamps.
            mapping.put(0, content[CHANGED_OFFSET]);
            LocalSource scanned = new LocalSource(file, null);
            UploadSource source = scanned.toUploadSource();
            try (InputStream stream = isPackMember
                    ? SourceStream.openFile(scanned.listFiles().getFirst(), source.contentHash())
                    : source.opener().openContent()) {
                mapping.put(0, changedBlock[0]);
                // A killed command sends a part of the file, and neither replaces nor deletes its token.
                ByteArrayOutputStream sentPart = new ByteArrayOutputStream();
                assertThatThrownBy(() -> stream.transferTo(sentPart)).isInstanceOf(SourceChangedException.class);
                assertFailure(
                        TransferException.Reason.CONTENT_CHANGED,
                        () -> client.publish(
                                source.metadata(),
                                new ByteArrayInputStream(sentPart.toByteArray()),
                                null,
                                source.contentHash(),
                                token));
            }
            mapping.put(0, content[CHANGED_OFFSET]);
        }
        FileLink link = uploadPath(file).link();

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
        assertFailure(TransferException.Reason.RETRY_LATER, () -> uploader.upload(source));
        network.limitInserts(Integer.MAX_VALUE);
        return new ResumeFile(state, client.getEndpoint(), source.resumeId()).readToken();
    }
}
