package org.zinder.zircon.node.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.zinder.zircon.node.config.Addresses;
import org.zinder.zircon.node.config.ConfigException;
import org.zinder.zircon.node.config.Units;

/** Sizes, rates and addresses. */
class UnitsFuzzTest implements FuzzTarget {
    @Override
    public List<byte[]> createSeeds() {
        return FuzzTarget.encodeTexts(
                "20GB", "1.5 GiB", "16 Mbit/s", "8Mbps", "9000000TB/sec", "[::1]:7477", "a.b:65535");
    }

    @Override
    public boolean checkInput(byte[] input) {
        String text = new String(input, UTF_8);
        List<Runnable> checks = List.of(
                () -> assertThat(Units.parseBytes(text)).isNotNegative(),
                () -> assertThat(Units.parseRate(text)).isNotNegative(),
                () -> assertThat(text).contains(Addresses.parseUnresolved(text).getHostString()));
        boolean accepted = false;
        for (Runnable check : checks) {
            try {
                check.run();
                accepted = true;
            } catch (ConfigException refusal) {
                assertThat(refusal).hasMessageContaining(text);
            }
        }
        return accepted;
    }
}
