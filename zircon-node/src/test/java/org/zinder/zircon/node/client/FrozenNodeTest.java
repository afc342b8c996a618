package org.zinder.zircon.node.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinder.zircon.node.config.ApiEndpoint;

class FrozenNodeTest {
    /** The kernel completes the connection to a paused process, and nothing answers. */
    @Test
    @Timeout(120)
    void statusOfAFrozenNodeFailsLongBeforeTheTimeoutOfATransfer() throws IOException {
        try (ServerSocket frozen = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            var client =
                    new ZirconClient(new ApiEndpoint(URI.create("http://127.0.0.1:" + frozen.getLocalPort()), "token"));

            assertThatThrownBy(client::getStatus)
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("may be paused");
        }
    }
}
