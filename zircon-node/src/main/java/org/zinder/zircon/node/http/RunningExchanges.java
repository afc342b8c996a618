package org.zinder.zircon.node.http;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.node.http.server.Exchange;
import org.zinder.zircon.node.http.server.Handler;

/** The exchanges in progress, each with the token that admitted it, so that revoking a token can abort them. */
final class RunningExchanges {
    private final Map<Exchange, String> tokens = new ConcurrentHashMap<>();

    /** {@code handler} must check the token, so that a revocation either precedes that check or finds the exchange. */
    void runExchange(Exchange exchange, String token, Handler handler) throws IOException, InterruptedException {
        tokens.put(exchange, token);
        try {
            handler.handle(exchange);
        } finally {
            tokens.remove(exchange);
        }
    }

    /** Call this after revoking the tokens. {@code exempt} is the request that revokes them, if any. */
    void abortExchanges(Predicate<String> isRevoked, @Nullable Exchange exempt) {
        tokens.forEach((exchange, token) -> {
            if (!exchange.equals(exempt) && isRevoked.test(token)) {
                exchange.abort();
            }
        });
    }
}
