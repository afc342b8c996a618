package org.zinder.zircon.node.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.collection.ChangeSet;
import org.zinder.zircon.core.file.ContentKind;
import org.zinder.zircon.node.transfer.FileHealth;
import org.zinder.zircon.node.transfer.HealthState;
import org.zinder.zircon.node.transfer.ListingLine;

class RecordTextTest {
    @Test
    void textOfALibraryResultHasNoLinkOrFileName() {
        List<Record> results = List.of(
                new ListingLine.Source("secret", 0, null),
                new FileHealth("secret", 1, 1, 9, 0, 0, HealthState.INTACT),
                new RemoteContent(ContentKind.FILE, "secret", 0, InputStream.nullInputStream(), false, "tag"),
                new ChangeSet.FileChange(ChangeSet.Kind.ADDED, "secret"));

        assertThat(results).map(Record::toString).noneMatch(text -> text.contains("secret"));
    }
}
