package org.zinder.zircon.testbed.simulation.scenario;

import java.util.Locale;

/** The rows of a report's latency table. Content is cold unless the name says that it is hot or popular. */
enum RequestKind {
    CHUNK,
    /** A chunk of a small set, drawn with Zipf exponent 1. */
    POPULAR_CHUNK,
    ABSENT_KEY,
    /** A 7 MB file, from the request of its root to the last needed chunk. */
    DOCUMENT,
    /** A 300 MB file. */
    VIDEO,
    /** A video for a reader with a downlink of at most 10 Mbit/s. */
    SLOW_READER_VIDEO,
    /** The part of a video download until its first megabyte has arrived. */
    FIRST_MEGABYTE,
    /** An index block of a video, and then one megabyte. */
    SEEK,
    CHUNK_INSERT,
    DOCUMENT_INSERT,
    /** A fetch of a chunk that was acknowledged a minute earlier. */
    READ_BACK,
    HOT_DOCUMENT,
    HOT_CHUNK,
    HOT_ABSENT_KEY;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
