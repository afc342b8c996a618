package org.zinder.zircon.node.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.node.fuzz.Fixtures;
import org.zinder.zircon.node.fuzz.FuzzTarget;

/** The input is a catalog file. It is refused with its name, or gives valid paths only. */
class CatalogFuzzTest implements FuzzTarget {
    private final Path file = Fixtures.createTemporaryFile("catalog.csv");

    @Override
    public List<byte[]> createSeeds() {
        return FuzzTarget.encodeTexts(
                "path,title,year\na/b.pdf,\"Łódź, \"\"1\"\"\",1901\n",
                "\uFEFFlink;path\r\n"
                        + SyntheticCatalog.createLink(new SplittableRandom(1)).toUri() + "/a;b/\r\n");
    }

    @Override
    public boolean checkInput(byte[] input) throws IOException {
        CollectionUpdate update = new CollectionUpdate();
        try {
            CatalogFile.readInto(update, Files.write(file, input));
        } catch (IllegalArgumentException refusal) {
            assertThat(refusal).hasMessageContaining("catalog.csv");
            return false;
        }
        assertThat(update.getDescriptions().keySet()).allMatch(EntryPaths::isValid);
        assertThat(update.getLinks()).allMatch(link -> EntryPaths.isValid(link.path()));
        return true;
    }
}
