package org.zinder.zircon.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RangeSelectionTest {
    @ParameterizedTest
    @CsvSource({"bytes=2-99999999999999999999999, 2, 8", "bytes=-99, 0, 10", "BYTES=9-, 9, 1", "bytes=0-0, 0, 1"})
    void rangeIsClampedToTheFile(String header, long offset, long lengthBytes) {
        assertThat(RangeSelection.parse(header, 10)).isEqualTo(new RangeSelection.Part(offset, lengthBytes));
    }

    @ParameterizedTest
    @ValueSource(strings = {"bytes=10-", "bytes=-0", "bytes=5-4", "bytes=99999999999999999999999-"})
    void rangeWithoutBytesIsUnsatisfiable(String header) {
        assertThat(RangeSelection.parse(header, 10)).isEqualTo(new RangeSelection.Unsatisfiable());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "bytes=0-1,3-4", "lines=1-2", "bytes=-", "bytes=a-b"})
    void unsupportedHeaderSelectsTheWholeFile(String header) {
        assertThat(RangeSelection.parse(header, 10)).isEqualTo(new RangeSelection.Whole());
    }

    @Property(seed = "1", tries = 5000)
    void selectedPartLiesInsideTheFile(
            @ForAll @Chars({'0', '1', '9'}) String first,
            @ForAll @Chars({'0', '1', '9', '-', ',', ' '}) String rest,
            @ForAll @LongRange(max = Long.MAX_VALUE) long sizeBytes) {
        if (RangeSelection.parse("bytes=" + first + "-" + rest, sizeBytes) instanceof RangeSelection.Part part) {
            assertThat(part.offset()).isNotNegative();
            assertThat(part.lengthBytes()).isBetween(1L, sizeBytes - part.offset());
        }
    }
}
