package org.zinder.zircon.core.collection;

import java.util.List;
import java.util.Set;

/** Splits text into folded terms. A term is not empty, and has no zero byte and at most 1,024 bytes. */
public interface TermAnalyzer {
    /** The terms under which a document with this text is indexed. They include its {@link #extractQueryTerms}. */
    Set<String> extractIndexTerms(String text);

    /** The terms that a document must have to match this text, in their order. */
    List<String> extractQueryTerms(String text);

    /** {@code queryTerm}, and the terms under which an index of an earlier release has further documents that match it. */
    default List<String> listStoredTerms(String queryTerm) {
        return List.of(queryTerm);
    }
}
