package org.zinder.zircon.node.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.zinder.zircon.node.config.ConfigException;
import org.zinder.zircon.node.config.ConfigKey;
import org.zinder.zircon.node.config.ConfigLoader;
import org.zinder.zircon.node.config.NodeConfig;

class ConfigFuzzTest implements FuzzTarget {
    /** These options override the file, so that no mutated host name reaches a resolver. */
    private static final Map<ConfigKey, String> ADDRESS_OPTIONS =
            Map.of(ConfigKey.LISTEN, "127.0.0.1:0", ConfigKey.API, "127.0.0.1:0");

    private final Path file = Fixtures.createTemporaryFile("config.toml");

    @Override
    public List<byte[]> createSeeds() {
        return List.of(
                Fixtures.readResource("data-directory-v1/config.toml"),
                "# é\r\n'storage' = 5_000_000_000\r\n\"path_cache\" = 1500.5\nupload-limit = \"\"\"\\u0061uto\"\"\""
                        .getBytes(UTF_8));
    }

    @Override
    public boolean checkInput(byte[] input) throws IOException {
        Files.write(file, input);
        try {
            NodeConfig config = new ConfigLoader(file.getParent(), ADDRESS_OPTIONS).load(null);
            assertThat(config.storageBytes()).isPositive();
            assertThat(config.uploadBytesPerSecond()).isNotNegative();
            assertThat(config.pathCacheBytes()).isNotNegative();
            return true;
        } catch (ConfigException refusal) {
            assertThat(refusal).hasMessageContaining(file.toString());
            return false;
        }
    }
}
