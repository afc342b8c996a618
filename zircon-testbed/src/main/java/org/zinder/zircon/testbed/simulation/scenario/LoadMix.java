package org.zinder.zircon.testbed.simulation.scenario;

import java.util.Locale;

/** What the network stores and what its readers ask for. */
public enum LoadMix {
    /** 350 MB of content for each node, on disks with a history. Most fetches belong to cold files. */
    ARCHIVE,
    /** What {@code zircon bench} does to a new cluster: 10 chunks for each node, and mostly popular single chunks. */
    BENCH;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
