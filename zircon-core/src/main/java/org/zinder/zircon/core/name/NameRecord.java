package org.zinder.zircon.core.name;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.SignedChunk;

/**
 * What a name's signed chunk says. Of two records the greater one is the newer.
 *
 * @param rank orders the attempts to publish one edition number
 */
public record NameRecord(Edition edition, long rank) implements Comparable<NameRecord> {
    private static final Comparator<NameRecord> ORDER =
            Comparator.comparingLong(NameRecord::getNumber).thenComparingLong(NameRecord::rank);

    public static NameRecord selectNewer(@Nullable NameRecord first, NameRecord second) {
        return first != null && first.compareTo(second) >= 0 ? first : second;
    }

    public long getNumber() {
        return edition.number();
    }

    boolean isLastOfSeries() {
        return getNumber() % SignedChunk.STEP_COUNT == 0;
    }

    @Override
    public int compareTo(NameRecord other) {
        return ORDER.compare(this, other);
    }
}
