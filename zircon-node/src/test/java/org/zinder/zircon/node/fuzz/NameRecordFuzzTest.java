package org.zinder.zircon.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.zinder.zircon.core.file.FileKey;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.MalformedContentException;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.name.Edition;
import org.zinder.zircon.core.name.NameCipher;

/** The plaintext of a record, which the owner of a name chooses freely. */
class NameRecordFuzzTest implements FuzzTarget {
    @Override
    public List<byte[]> createSeeds() {
        byte[] link = new FileLink(new ChunkKey(1, 2, 3, 4), new FileKey(5, 6, 7, 0)).toBytes();
        return List.of(ByteBuffer.allocate(100)
                .putLong(300)
                .put((byte) link.length)
                .put(link)
                .array());
    }

    @Override
    public boolean checkInput(byte[] input) {
        Edition edition;
        try {
            edition = NameCipher.decodeRecord(input, 0).edition();
        } catch (MalformedContentException _) {
            return false;
        }
        assertThat(edition.number()).isPositive();
        assertThat(edition.link().isName()).isFalse();
        assertThat(input).containsSequence(edition.link().toBytes());
        return true;
    }
}
