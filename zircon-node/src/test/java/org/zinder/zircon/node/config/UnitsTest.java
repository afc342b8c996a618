package org.zinder.zircon.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
    @ParameterizedTest
    @CsvSource({
        "20GB,20000000000",
        "20 gb,20000000000",
        "20G,20000000000",
        "1.5GiB,1610612736",
        "500m,500000000",
        "4096,4096"
    })
    void parsesSizesAsPeopleTypeThem(String text, long expectedBytes) {
        assertThat(Units.parseBytes(text)).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "GB", "-1GB", "1,5GB", "20 gigs", "2MB/s", "9999999999999TB"})
    void refusesMalformedSizeAndQuotesIt(String text) {
        assertThatThrownBy(() -> Units.parseBytes(text))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("'" + text + "'");
    }

    @ParameterizedTest
    @CsvSource({
        "2MB/s,2000000",
        "2 MB,2000000",
        "2MBps,2000000",
        "16Mbit/s,2000000",
        "16 Mbps,2000000",
        "512KiB/sec,524288"
    })
    void parsesRatesInBitsAndBytes(String text, long expectedBytesPerSecond) {
        assertThat(Units.parseRate(text)).isEqualTo(expectedBytesPerSecond);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2Mb/s", "2mb/s", "2mb"})
    void refusesRateThatMayBeBitsOrBytes(String text) {
        assertThatThrownBy(() -> Units.parseRate(text)).hasMessageContaining("bits or bytes");
    }

    @ParameterizedTest
    @CsvSource({"0,0 B", "999,999 B", "1000,1.0 kB", "999999,1.0 MB", "4240000000,4.2 GB"})
    void formatsSizesWithOneDecimal(long bytes, String expected) {
        assertThat(Units.formatBytes(bytes)).isEqualTo(expected);
    }
}
