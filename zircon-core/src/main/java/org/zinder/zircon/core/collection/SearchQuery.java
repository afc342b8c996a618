package org.zinder.zircon.core.collection;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.zinder.zircon.core.table.KeyRange;

/** Words that a file's path or description must all contain. A word that ends in {@code *} matches as a prefix. */
public final class SearchQuery {
    public static final int DEFAULT_MATCH_LIMIT = 20;

    private static final int MAX_TEXT_LENGTH = 500;

    private final TermAnalyzer analyzer;
    private final String directoryPrefix;
    private final Set<Term> terms = new LinkedHashSet<>();

    record Term(String text, boolean isPrefix) {
        KeyRange getPostingRange() {
            return KeyRange.ofPrefix(isPrefix ? text.getBytes(UTF_8) : SearchRows.encodeTermPrefix(text));
        }
    }

    /** Matches only files whose paths start with {@code directoryPrefix}. */
    public SearchQuery(String text, String directoryPrefix, TermAnalyzer analyzer) {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw new IllegalArgumentException(
                    "a search has at most " + MAX_TEXT_LENGTH + " characters, got " + text.length());
        }
        this.analyzer = analyzer;
        this.directoryPrefix = directoryPrefix;
        for (String word : text.split("(?U)\\s+", -1)) {
            List<String> wordTerms = analyzer.extractQueryTerms(word);
            for (int index = 0; index < wordTerms.size(); index++) {
                terms.add(new Term(wordTerms.get(index), word.endsWith("*") && index + 1 == wordTerms.size()));
            }
        }
        if (terms.isEmpty()) {
            throw new IllegalArgumentException("a search needs at least one word with a letter or a digit");
        }
    }

    public String getDirectoryPrefix() {
        return directoryPrefix;
    }

    public boolean matchesItem(ListingItem item) {
        if (item.isDirectory() || !item.path().startsWith(directoryPrefix)) {
            return false;
        }
        Set<String> itemTerms = analyzer.extractIndexTerms(item.getSearchText());
        return terms.stream()
                .allMatch(term -> term.isPrefix()
                        ? itemTerms.stream().anyMatch(text -> text.startsWith(term.text()))
                        : itemTerms.contains(term.text()));
    }

    /** The terms that every match has: those of the query, and those of the directory's path. */
    Set<Term> listRequiredTerms() {
        Set<Term> requiredTerms = new LinkedHashSet<>(terms);
        analyzer.extractQueryTerms(directoryPrefix).forEach(text -> requiredTerms.add(new Term(text, false)));
        return requiredTerms;
    }
}
