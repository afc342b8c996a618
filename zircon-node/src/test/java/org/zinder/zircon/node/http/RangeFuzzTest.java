package org.zinder.zircon.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.node.fuzz.FuzzTarget;

class RangeFuzzTest implements FuzzTarget {
    @Override
    public List<byte[]> createSeeds() {
        return FuzzTarget.encodeTexts("bytes=0-499", "bytes=500-", "Bytes= -500", "bytes=9-99999999999999999999");
    }

    @Override
    public boolean checkInput(byte[] input) {
        boolean accepted = false;
        for (long sizeBytes : new long[] {0, 1, 1000, FileLayout.MAX_SIZE_BYTES}) {
            if (RangeSelection.parse(new String(input, ISO_8859_1), sizeBytes) instanceof RangeSelection.Part part) {
                assertThat(part.offset()).isBetween(0L, sizeBytes - 1);
                assertThat(part.lengthBytes()).isBetween(1L, sizeBytes - part.offset());
                accepted = true;
            }
        }
        return accepted;
    }
}
