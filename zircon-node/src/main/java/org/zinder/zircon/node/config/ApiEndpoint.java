package org.zinder.zircon.node.config;

import java.net.URI;

/** Where a running node serves its HTTP API, and the bearer token for it. {@code url} has no path. */
public record ApiEndpoint(URI url, String token) {
    /** Omits the token. */
    @Override
    public String toString() {
        return url.toString();
    }
}
