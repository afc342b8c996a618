package org.zinder.zircon.core.membership;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.SizeHistory;

/** A bulletin and its bytes, which end with the authority's signature. The format is in docs/formats/bulletin.md. */
public record SignedBulletin(Bulletin content, Opaque encoded) {
    /** A bulletin fits into one message. */
    public static final int MAX_SIZE_BYTES = 32_000;

    public static final int SIGNATURE_SIZE_BYTES = 64;

    private static final byte[] SIGNATURE_DOMAIN = "zircon 1 bulletin\0".getBytes(US_ASCII);

    /** Throws {@link IllegalArgumentException} if {@code content} is too large. */
    public static SignedBulletin sign(Bulletin content, UnaryOperator<byte[]> signer) {
        ByteBuffer buffer = ByteBuffer.allocate(MAX_SIZE_BYTES);
        try {
            writeContent(buffer, content);
            buffer.put(signer.apply(createSignedMessage(buffer.array(), buffer.position())));
        } catch (BufferOverflowException e) {
            throw new IllegalArgumentException(
                    "a bulletin with " + content.revocations().size() + " revocations exceeds the limit of "
                            + MAX_SIZE_BYTES + " bytes",
                    e);
        }
        return new SignedBulletin(content, Opaque.of(Arrays.copyOf(buffer.array(), buffer.position())));
    }

    /**
     * Decodes {@code encoded}, if {@code verifier} accepts its message and signature.
     *
     * @throws IllegalArgumentException if it is forged or malformed
     */
    public static SignedBulletin verify(Opaque encoded, BiPredicate<byte[], byte[]> verifier) {
        byte[] bytes = encoded.getBytes();
        int contentBytes = bytes.length - SIGNATURE_SIZE_BYTES;
        if (contentBytes < 0
                || bytes.length > MAX_SIZE_BYTES
                || !verifier.test(
                        createSignedMessage(bytes, contentBytes),
                        Arrays.copyOfRange(bytes, contentBytes, bytes.length))) {
            throw new IllegalArgumentException("the bulletin was not signed by this network's authority");
        }
        try {
            return new SignedBulletin(readContent(ByteBuffer.wrap(bytes, 0, contentBytes)), encoded);
        } catch (BufferUnderflowException e) {
            throw new IllegalArgumentException("the bulletin ends within a field", e);
        }
    }

    private static void writeContent(ByteBuffer buffer, Bulletin content) {
        buffer.putInt(content.sequence())
                .putInt(content.statedSize().epoch())
                .putInt(content.statedSize().peak());
        content.revocations().write(buffer);
    }

    /** Ignores bytes after the last field, so that this release spreads the bulletins of a later one. */
    private static Bulletin readContent(ByteBuffer buffer) {
        return new Bulletin(
                readNonNegativeInt(buffer),
                SizeHistory.of(readNonNegativeInt(buffer), readNonNegativeInt(buffer)),
                RevocationList.read(buffer));
    }

    private static int readNonNegativeInt(ByteBuffer buffer) {
        int value = buffer.getInt();
        if (value < 0) {
            throw new IllegalArgumentException("the bulletin has the negative field " + value);
        }
        return value;
    }

    private static byte[] createSignedMessage(byte[] bytes, int contentBytes) {
        return ByteBuffer.allocate(SIGNATURE_DOMAIN.length + contentBytes)
                .put(SIGNATURE_DOMAIN)
                .put(bytes, 0, contentBytes)
                .array();
    }
}
