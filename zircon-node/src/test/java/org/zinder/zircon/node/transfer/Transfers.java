package org.zinder.zircon.node.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.SplittableRandom;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.node.transfer.TransferException.Reason;

/** Helpers of the transfer tests. */
public final class Transfers {
    private Transfers() {}

    public static byte[] createContent(int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        new SplittableRandom(sizeBytes).nextBytes(content);
        return content;
    }

    public static void assertFailure(Reason expectedReason, ThrowingCallable transfer) {
        assertThatThrownBy(transfer)
                .isInstanceOfSatisfying(
                        TransferException.class, e -> assertThat(e.getReason()).isEqualTo(expectedReason));
    }

    static FileLink publishContent(FileService service, byte[] content) throws IOException {
        return service.publish(Metadata.ofFile("a.pdf"), new ByteArrayInputStream(content));
    }

    static byte[] readRange(Publication publication, FileEntry file, long offset, long length) throws IOException {
        try (InputStream stream = publication.openRange(file, offset, length)) {
            return stream.readAllBytes();
        }
    }

    static byte[] readContent(FileService service, FileLink link) throws IOException {
        try (Publication publication = service.open(link)) {
            return readRange(publication, publication.getContent(), 0, publication.getSizeBytes());
        }
    }
}
