package org.zinder.zircon.node.http;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Random tokens that stand for values, in memory only. A full table drops its least recently used token. */
final class TokenTable<V> {
    private static final int TOKEN_BYTES = 18;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final int maxSize;
    private final Duration idleTimeout;
    private final LongSupplier nanoClock;
    private final SequencedMap<String, Entry<V>> entries = new LinkedHashMap<>();

    private record Entry<V>(V value, long lastUseNanos) {}

    TokenTable(int maxSize, Duration idleTimeout, LongSupplier nanoClock) {
        this.maxSize = maxSize;
        this.idleTimeout = idleTimeout;
        this.nanoClock = nanoClock;
    }

    synchronized String issueToken(V value) {
        removeExpired();
        if (entries.size() == maxSize) {
            entries.pollFirstEntry();
        }
        byte[] bytes = new byte[TOKEN_BYTES];
        RANDOM.nextBytes(bytes);
        String token = Base64.getUrlEncoder().encodeToString(bytes);
        entries.putLast(token, new Entry<>(value, nanoClock.getAsLong()));
        return token;
    }

    /** Returns the value of {@code token} and restarts its idle timeout, or null if it is unknown or expired. */
    synchronized @Nullable V useToken(String token) {
        V value = removeToken(token);
        if (value != null) {
            entries.putLast(token, new Entry<>(value, nanoClock.getAsLong()));
        }
        return value;
    }

    synchronized @Nullable V removeToken(String token) {
        removeExpired();
        Entry<V> entry = entries.remove(token);
        return entry == null ? null : entry.value();
    }

    synchronized void clear() {
        entries.clear();
    }

    private void removeExpired() {
        long oldestNanos = nanoClock.getAsLong() - idleTimeout.toNanos();
        while (!entries.isEmpty() && entries.firstEntry().getValue().lastUseNanos() - oldestNanos < 0) {
            entries.pollFirstEntry();
        }
    }
}
