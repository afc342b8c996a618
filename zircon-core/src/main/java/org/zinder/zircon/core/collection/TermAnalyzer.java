package org.zinder.zircon.core.collection;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Splits text into folded terms. A term is not empty, and has no zero byte and at most 1,024 bytes. */
public interface TermAnalyzer {
    /** The terms under which a document with this text is indexed. They include its {@link #extractQueryTerms}. */
    Set<String> extractIndexTerms(String text);

    /** The terms that a document must have to match this text, in their order. */
    List<String> extractQueryTerms(String text);

    /** A cheap test that every text passes whose index terms include one that starts with {@code queryTerm}. */
    default Predicate<String> createPrefilter(String queryTerm) {
        return _ -> true;
    }

    /**
     * Rises whenever {@link #extractIndexTerms} gains terms. Every version has the same {@link #extractQueryTerms}, and
     * version 0 stands for an index that records none.
     */
    int getTermVersion();
}
