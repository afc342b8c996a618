package org.zinder.zircon.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.host.StateStore.SavedState;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.SizeHistory;
import org.zinder.zircon.node.config.Addresses;
import org.zinder.zircon.node.config.ConfigException;

class FileStateStoreTest {
    private static final Contact GUARD =
            new Contact(new NodeId(-5, 7), Color.BLUE, Addresses.parse("127.0.0.1:9"), 2_000_000, false);

    @TempDir
    Path directory;

    @Test
    void opensVersionOneFixture() throws IOException {
        FileStateStore store =
                new FileStateStore(Path.of("src/test/resources/data-directory-v1/state.json"), Runnable::run);

        assertThat(store.load())
                .isEqualTo(new SavedState(Color.BLUE, List.of(GUARD), List.of(), SizeHistory.of(0, 40_000), null));
    }

    @Test
    void savesCollapseAndCloseWritesTheLatest() throws IOException {
        Path file = directory.resolve("state.json");
        Contact ipv6Peer = new Contact(new NodeId(1, 2), Color.RED, Addresses.parse("[::1]:9"), 5, true);
        SavedState latest = new SavedState(
                Color.BLUE, List.of(GUARD), List.of(ipv6Peer), new SizeHistory(3, 17, 20), Opaque.of(new byte[] {1, 2
                }));
        List<Runnable> queuedWrites = new ArrayList<>();
        try (FileStateStore store = new FileStateStore(file, queuedWrites::add)) {
            assertThat(store.load()).isNull();
            store.save(new SavedState(Color.BLUE, List.of(), List.of(), SizeHistory.of(0, 16), null));
            store.save(latest);
        }

        assertThat(queuedWrites).hasSize(1);
        assertThat(new FileStateStore(file, Runnable::run).load()).isEqualTo(latest);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "{}",
                "{\"color\":1,\"guards\":[],\"knownPeers\":[]}",
                "{\"color\":1,\"networkSizePeak\":-1,\"guards\":[],\"knownPeers\":[]}",
                "{\"color\":",
                "{\"color\":9,\"networkSizePeak\":0,\"guards\":[],\"knownPeers\":[]}"
            })
    void refusesDamagedFileAndNamesTheFix(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("state.json"), text);

        assertThatThrownBy(() -> new FileStateStore(file, Runnable::run))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("delete it");
    }
}
