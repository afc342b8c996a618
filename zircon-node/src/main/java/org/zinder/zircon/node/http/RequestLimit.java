package org.zinder.zircon.node.http;

import java.io.Closeable;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.zinder.zircon.node.http.server.Handler;
import org.zinder.zircon.node.http.server.Problem;

/** Limits the concurrent requests of one kind, and thereby the memory that they hold. */
final class RequestLimit {
    private final Semaphore permits;
    private final Duration waitTimeout;
    private final String refusalDetail;

    /** A request beyond {@code maxCount} gets 503 after {@code waitTimeout}. {@code pluralName} names the kind there. */
    RequestLimit(int maxCount, String pluralName, Duration waitTimeout) {
        permits = new Semaphore(maxCount, true);
        this.waitTimeout = waitTimeout;
        refusalDetail = "the node already runs " + maxCount + " " + pluralName + "; retry later";
    }

    /** Closing the result releases the permit. */
    Closeable acquirePermit() throws InterruptedException {
        if (!permits.tryAcquire(waitTimeout.toMillis(), TimeUnit.MILLISECONDS)) {
            throw Problem.retryLater(refusalDetail);
        }
        return permits::release;
    }

    Handler wrapHandler(Handler handler) {
        return exchange -> {
            try (Closeable _ = acquirePermit()) {
                handler.handle(exchange);
            }
        };
    }

    Router.PrefixHandler wrapPrefixHandler(Router.PrefixHandler handler) {
        return (exchange, suffix) -> {
            try (Closeable _ = acquirePermit()) {
                handler.handle(exchange, suffix);
            }
        };
    }
}
