package org.zinder.zircon.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.zinder.zircon.core.wire.Hello;
import org.zinder.zircon.core.wire.MalformedMessageException;

class HelloFuzzTest implements FuzzTarget {
    @Override
    public List<byte[]> createSeeds() {
        return List.of(Hello.LOCAL.encode(), new Hello(1, 200, -1).encode());
    }

    @Override
    public boolean checkInput(byte[] input) {
        try {
            assertThat(input).startsWith(Hello.decode(ByteBuffer.wrap(input)).encode());
            return true;
        } catch (MalformedMessageException refusal) {
            return false;
        }
    }
}
