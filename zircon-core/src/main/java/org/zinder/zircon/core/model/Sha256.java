package org.zinder.zircon.core.model;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash function of chunk keys and node ids. */
public final class Sha256 {
    private Sha256() {}

    public static byte[] computeDigest(byte[] input) {
        return createDigest().digest(input);
    }

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK provides SHA-256", e);
        }
    }
}
