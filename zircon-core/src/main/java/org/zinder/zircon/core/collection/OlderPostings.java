package org.zinder.zircon.core.collection;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.zinder.zircon.core.table.Cursor;
import org.zinder.zircon.core.table.KeyRange;
import org.zinder.zircon.core.table.PageSource;
import org.zinder.zircon.core.table.Table;

/** Reads postings of term version 0, which has some words only in parts or inside a longer term. */
record OlderPostings(Table postings, PageSource source, int readAheadCount) {
    /** A number or a shorter word is often joined to a symbol, as in {@code №12} and {@code km²}. */
    private static final Pattern WORD_START =
            Pattern.compile("\\p{L}[\\p{L}\\p{M}]{2}|[\\p{IsHan}\\p{IsHiragana}\\p{IsKatakana}\\p{IsHangul}]");

    /** An Arabic word has only one of its stems, and a word of the other scripts is joined to an adjacent digit. */
    private static final Pattern INCOMPLETE_SCRIPT =
            Pattern.compile("[\\p{IsArabic}\\p{IsThai}\\p{IsLao}\\p{IsKhmer}\\p{IsMyanmar}]");

    static boolean supportsTerm(SearchQuery.Term term) {
        return !term.isPrefix()
                && WORD_START.matcher(term.text()).lookingAt()
                && !INCOMPLETE_SCRIPT.matcher(term.text()).find();
    }

    /** The ascending ids of the documents with {@code word}: alone, before {@code ™}, or in two parts, as at an apostrophe. */
    Cursor<Integer> readIds(String word) throws IOException {
        List<List<KeyRange>> spellings = new ArrayList<>();
        spellings.add(List.of(createRange(word)));
        spellings.add(List.of(createRange(word + "tm")));
        // Both characters of a CJK pair are terms of many documents that lack the pair.
        for (int index = 1; word.length() > 2 && index < word.length(); index++) {
            KeyRange prefix = createRange(word.substring(0, index));
            KeyRange suffix = createRange(word.substring(index));
            // The longer part seldom has postings, and then those of the shorter part are not fetched.
            spellings.add(2 * index >= word.length() ? List.of(prefix, suffix) : List.of(suffix, prefix));
        }
        postings.prefetchLeaves(source, spellings.stream().map(List::getFirst).toList(), 1);
        Cursor<Integer> ids = () -> null;
        for (List<KeyRange> parts : spellings) {
            if (postings.findFirstRow(source, parts.getFirst()).isPresent()) {
                Cursor<Integer> partIds = scanIds(parts.getFirst());
                ids = SortedIds.uniteIds(
                        ids, parts.size() == 1 ? partIds : SortedIds.intersectIds(partIds, scanIds(parts.getLast())));
            }
        }
        return ids;
    }

    private Cursor<Integer> scanIds(KeyRange range) throws IOException {
        return postings.scanRows(source, range, readAheadCount).map(SearchRows::decodeDocumentId);
    }

    private static KeyRange createRange(String text) {
        return new SearchQuery.Term(text, false).getPostingRange();
    }
}
