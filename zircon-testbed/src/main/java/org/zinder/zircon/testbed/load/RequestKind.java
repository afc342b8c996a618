package org.zinder.zircon.testbed.load;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;

/**
 * The rows of a report's latency table. Content is cold unless the name says that it is hot or popular. The JSON names
 * are those of a benchmark's history and corpus files.
 */
public enum RequestKind {
    @JsonProperty("COLD_CHUNK")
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
    /** The one document that a crowd reads. */
    @JsonProperty("HOT_FILE")
    HOT_DOCUMENT,
    HOT_CHUNK,
    HOT_ABSENT_KEY,
    @JsonProperty("INSERT")
    CHUNK_INSERT,
    @JsonProperty("PUBLISH")
    DOCUMENT_INSERT,
    /** A fetch of a chunk that was acknowledged a minute earlier. */
    READ_BACK;

    /** Whether each request of this kind reads stored content that no path cache holds. */
    public boolean isCold() {
        return this == CHUNK || this == DOCUMENT || this == VIDEO || this == SEEK;
    }

    public boolean isWrite() {
        return this == CHUNK_INSERT || this == DOCUMENT_INSERT;
    }

    /** The name in reports. It is not {@code toString}, which Jackson would write to the files. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
