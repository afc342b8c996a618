package org.zinder.zircon.node.http.server;

import java.io.IOException;

/** Answers one request on a virtual thread, which is interrupted when the client disconnects. */
@FunctionalInterface
public interface Handler {
    /** A {@link Problem} becomes the response. Any exception after the response has begun aborts the connection. */
    void handle(Exchange exchange) throws IOException, InterruptedException;
}
