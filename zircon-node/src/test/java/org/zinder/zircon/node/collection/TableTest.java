package org.zinder.zircon.node.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.file.MalformedContentException;
import org.zinder.zircon.core.table.Compression;
import org.zinder.zircon.core.table.FieldReader;
import org.zinder.zircon.core.table.FieldWriter;
import org.zinder.zircon.core.table.KeyRange;
import org.zinder.zircon.core.table.Page;
import org.zinder.zircon.core.table.Row;
import org.zinder.zircon.core.table.SortedRows;
import org.zinder.zircon.core.table.Table;
import org.zinder.zircon.core.table.TableUpdate;

/** Compares a table with a sorted map. Long keys and incompressible values give it several index pages per level. */
class TableTest {
    private final MemoryPages pages = new MemoryPages();
    private final NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void tableEqualsItsModelAfterEveryUpdate(int levelCount) throws IOException {
        SplittableRandom random = new SplittableRandom(levelCount);
        List<byte[]> keys = Stream.generate(() -> createBytes(random, 4000))
                .limit(2500)
                .sorted(Arrays::compareUnsigned)
                .toList();
        Table table = Table.createEmpty(levelCount);
        int maxUsedLevelCount = 0;
        for (int step = 0; step < 30; step++) {
            SortedSet<Row> changes = new TreeSet<>(Row.KEY_ORDER);
            if (step >= 20 && step % 4 == 0) {
                // Whole leaves and index pages disappear: from the start, from the middle, and finally all.
                keys.subList(step == 24 ? 600 : 0, step == 20 ? 400 : step == 24 ? 1100 : keys.size())
                        .forEach(key -> changes.add(Row.createTombstone(key)));
            } else {
                random.ints(step == 0 ? 5000 : random.nextInt(step % 3 == 0 ? 3 : 20), 0, keys.size())
                        .forEach(index -> changes.add(
                                new Row(keys.get(index), random.nextInt(4) == 0 ? null : createBytes(random, 3000))));
            }
            table = applyChanges(table, changes);
            maxUsedLevelCount = Math.max(maxUsedLevelCount, (int) table.getLevels().stream()
                    .filter(level -> !level.references().isEmpty())
                    .count());
            assertRange(table, KeyRange.ALL);
            for (int trial = 0; trial < 20; trial++) {
                assertRange(table, KeyRange.ofKey(keys.get(random.nextInt(keys.size()))));
                assertRange(table, KeyRange.ofPrefix(new byte[] {(byte) (trial == 0 ? 0xff : random.nextInt())}));
            }
        }
        assertThat(maxUsedLevelCount).isEqualTo(levelCount);
    }

    @Test
    void pageInTheRangeOfAnotherIsRefused() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        Table table = applyChanges(
                Table.createEmpty(1),
                Stream.generate(() -> new Row(createBytes(random, 4000), new byte[0]))
                        .limit(50)
                        .toList());
        byte[] firstBlock = pages.getBlocks().values().iterator().next();
        pages.getBlocks().replaceAll((_, _) -> firstBlock);
        assertThatThrownBy(() -> table.scanRows(pages, KeyRange.ALL, 1).readAll())
                .isInstanceOf(MalformedContentException.class)
                .hasMessageContaining("outside its range");
    }

    @Test
    void pageThatExpandsBeyondTheLimitIsRefused() {
        assertThatThrownBy(() -> new Page(Compression.compressBytes(new byte[8 << 20])))
                .isInstanceOf(MalformedContentException.class)
                .hasMessageContaining("512 KiB");
    }

    private Table applyChanges(Table table, Collection<Row> changes) throws IOException {
        changes.forEach(row -> model.compute(row.getKey(), (_, _) -> row.isTombstone() ? null : row.getValue()));
        TableUpdate update = new TableUpdate(table, pages, pages);
        update.writeLeaves(SortedRows.sortRows(new ArrayList<>(changes)));
        pages.flushPages();
        update.writeIndex();
        pages.flushPages();
        FieldWriter writer = new FieldWriter();
        update.toTable().write(writer);
        return Table.read(new FieldReader(writer.toBytes()));
    }

    private void assertRange(Table table, KeyRange range) throws IOException {
        assertThat(table.scanRows(pages, range, 2)
                        .map(row -> describeRow(row.getKey(), row.getValue()))
                        .readAll())
                .isEqualTo(range.selectKeys(model).entrySet().stream()
                        .map(row -> describeRow(row.getKey(), row.getValue()))
                        .toList());
    }

    private static String describeRow(byte[] key, byte[] value) {
        return Arrays.hashCode(key) + "=" + Arrays.hashCode(value);
    }

    private static byte[] createBytes(SplittableRandom random, int maxLength) {
        byte[] bytes = new byte[random.nextInt(1, maxLength)];
        random.nextBytes(bytes);
        return bytes;
    }
}
