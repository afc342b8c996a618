package org.zinder.zircon.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinder.zircon.node.http.TestServer.API_TOKEN;
import static org.zinder.zircon.node.http.TestServer.NO_BODY;
import static org.zinder.zircon.node.http.TestServer.assertProblem;
import static org.zinder.zircon.node.http.TestServer.createBytes;
import static org.zinder.zircon.node.http.TestServer.getHeader;
import static org.zinder.zircon.node.http.TestServer.parseJson;
import static org.zinder.zircon.node.http.TestServer.readStatusLine;
import static org.zinder.zircon.node.http.TestServer.readToEnd;

import java.io.IOException;
import java.net.BindException;
import java.net.Socket;
import java.net.URI;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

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
