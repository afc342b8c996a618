package org.zinder.zircon.node.identity;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.zinder.zircon.core.membership.Bulletin;
import org.zinder.zircon.core.membership.BulletinSet;
import org.zinder.zircon.core.membership.SignedBulletin;
import org.zinder.zircon.core.model.Opaque;

/** The key material that all invites of one network have in common. */
final class Network {
    private static final int ADMISSION_SECRET_SIZE_BYTES = 32;

    private final byte[] authorityCertificate;
    private final VerifyingKey authorityKey;
    private final VerifyingKey stampKey;
    private final byte[] admissionSecret;

    private Network(byte[] authorityCertificate, VerifyingKey stampKey, byte[] admissionSecret) {
        this.authorityCertificate = authorityCertificate;
        this.authorityKey = Certificates.readKey(authorityCertificate);
        this.stampKey = stampKey;
        this.admissionSecret = admissionSecret;
    }

    static Network create(SigningKey authorityKey, SigningKey stampKey) {
        byte[] admissionSecret = new byte[ADMISSION_SECRET_SIZE_BYTES];
        new SecureRandom().nextBytes(admissionSecret);
        return new Network(Certificates.issueAuthority(authorityKey), stampKey.getVerifyingKey(), admissionSecret);
    }

    static Network read(ByteBuffer buffer) {
        return new Network(
                Fields.readBytes(buffer, Certificates.AUTHORITY_SIZE_BYTES),
                VerifyingKey.read(buffer),
                Fields.readBytes(buffer, ADMISSION_SECRET_SIZE_BYTES));
    }

    void write(ByteBuffer buffer) {
        buffer.put(authorityCertificate).put(stampKey.encode()).put(admissionSecret);
    }

    byte[] getAuthorityCertificate() {
        return authorityCertificate;
    }

    VerifyingKey getAuthorityKey() {
        return authorityKey;
    }

    VerifyingKey getStampKey() {
        return stampKey;
    }

    /** The stamp key that is current under {@code bulletin}. */
    VerifyingKey getCurrentStampKey(Bulletin bulletin) {
        return bulletin.stampKeys().isEmpty()
                ? stampKey
                : VerifyingKey.decode(bulletin.stampKeys().getLast().getBytes());
    }

    /** Throws {@link InvalidIdentityException} unless this network's authority signed {@code encoded}. */
    SignedBulletin verifyBulletin(Opaque encoded) {
        return verifyWith(SignedBulletin::verify, encoded);
    }

    /** Like {@link #verifyBulletin}, for all bulletins of a node. */
    BulletinSet verifyBulletins(Opaque encoded) {
        return verifyWith(BulletinSet::verify, encoded);
    }

    private <T> T verifyWith(BiFunction<Opaque, BiPredicate<byte[], byte[]>, T> decoder, Opaque encoded) {
        try {
            return decoder.apply(encoded, authorityKey::verify);
        } catch (IllegalArgumentException e) {
            throw new InvalidIdentityException(String.valueOf(e.getMessage()), e);
        }
    }

    byte[] getAdmissionSecret() {
        return admissionSecret;
    }
}
