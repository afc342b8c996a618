package org.zinder.zircon.testbed.bench;

import java.util.Locale;

/** The kinds of request whose latencies are reported separately. */
public enum RequestKind {
    COLD_CHUNK,
    /** Drawn from a Zipf distribution over a set of chunks that all hosts share. */
    POPULAR_CHUNK,
    DOCUMENT,
    VIDEO,
    /** Timed within each {@link #VIDEO} request. */
    FIRST_MEGABYTE,
    /** A range request for one megabyte of a video. */
    SEEK,
    /** The one document that a crowd reads. */
    HOT_FILE,
    /** The insert of one new chunk. */
    INSERT,
    /** The upload of one new document. */
    PUBLISH;

    /** Whether each request of this kind is meant to read content that no path cache holds. */
    boolean isCold() {
        return this == COLD_CHUNK || this == DOCUMENT || this == VIDEO || this == SEEK;
    }

    boolean isChunkFetch() {
        return this == COLD_CHUNK || this == POPULAR_CHUNK;
    }

    boolean isWrite() {
        return this == INSERT || this == PUBLISH;
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
