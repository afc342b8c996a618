package org.zinder.zircon.node.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.zinder.zircon.core.file.FileKey;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.core.model.ChunkKey;

class LinkFuzzTest implements FuzzTarget {
    private static final FileLink LINK = new FileLink(new ChunkKey(1, 2, 3, 4), new FileKey(5, 6, 7, 8));

    @Override
    public List<byte[]> createSeeds() {
        return FuzzTarget.encodeTexts(LINK.getId(), "<" + LINK.toUri() + "/a/ü.pdf>.", "“" + LINK.toUri() + "/a/”");
    }

    @Override
    public boolean checkInput(byte[] input) {
        String text = new String(input, UTF_8);
        boolean hasCompleteId = LinkTarget.hasCompleteId(text);
        LinkTarget target;
        try {
            target = LinkTarget.parse(text);
        } catch (IllegalArgumentException refusal) {
            assertThat(refusal)
                    .isExactlyInstanceOf(IllegalArgumentException.class)
                    .hasMessageNotContaining(LINK.getId().substring(40, 50));
            return false;
        }
        assertThat(hasCompleteId).isTrue();
        assertThat(FileLink.parse(target.link().toUri())).isEqualTo(target.link());
        assertThat(text).contains(target.path());
        return true;
    }
}
