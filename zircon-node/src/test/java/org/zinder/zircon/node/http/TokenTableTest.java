package org.zinder.zircon.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TokenTableTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final TokenTable<String> table = new TokenTable<>(2, Duration.ofNanos(10), nowNanos::get);

    @Test
    void tokenExpiresOnlyWhenIdle() {
        String used = table.issueToken("used");
        String idle = table.issueToken("idle");
        nowNanos.set(6);
        table.useToken(used);
        nowNanos.set(12);
        assertThat(table.useToken(idle)).isNull();
        assertThat(table.useToken(used)).isEqualTo("used");
    }

    @Test
    void fullTableDropsTheLeastRecentlyUsedToken() {
        String first = table.issueToken("first");
        String second = table.issueToken("second");
        table.useToken(first);
        table.issueToken("third");
        assertThat(table.useToken(second)).isNull();
        assertThat(table.useToken(first)).isEqualTo("first");
    }
}
