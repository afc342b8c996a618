package org.zinder.zircon.node.config;

import java.net.InetSocketAddress;
import java.net.URI;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Where a running node serves its HTTP API, and the bearer token for it. {@code url} has no path. */
public record ApiEndpoint(URI url, String token) {
    private static final int TOKEN_SIZE_BYTES = 32;

    public static ApiEndpoint create(InetSocketAddress address, String token) {
        return new ApiEndpoint(URI.create("http://" + Addresses.format(address)), token);
    }

    public static String generateToken() {
        byte[] tokenBytes = new byte[TOKEN_SIZE_BYTES];
        new SecureRandom().nextBytes(tokenBytes);
        return HexFormat.of().formatHex(tokenBytes);
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return url.toString();
    }
}
