package org.zinder.zircon.core.collection;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinder.zircon.core.table.Cursor;
import org.zinder.zircon.core.table.KeyRange;
import org.zinder.zircon.core.table.Level;
import org.zinder.zircon.core.table.PageSource;

/**
 * One search, in three round trips after the root: index pages, postings, documents. The postings only narrow down the
 * candidates, and each candidate's document is tested against the whole query. So the search can leave out any posting
 * list that would cost more fetches than it saves.
 */
final class IndexSearch {
    /** The shortest lists are fetched whole in one round trip: at most this many, with this many leaves in a level. */
    private static final int MAX_SHORT_LIST_COUNT = 4;

    private static final int MAX_SHORT_LEAF_COUNT = 16;

    private static final int MAX_LONG_LIST_COUNT = 3;
    private static final int LONG_READ_AHEAD_COUNT = 6;

    /** The postings of a prefix are not in document order, so they too must be fetched whole. */
    private static final int MAX_PREFIX_LEAF_COUNT = 24;

    private static final int MAX_COUNTED_LEAF_COUNT = 256;
    private static final int MAX_DOCUMENT_INDEX_PAGE_COUNT = 8;
    private static final int MIN_DOCUMENT_BATCH_SIZE = 8;
    private static final int MAX_DOCUMENT_BATCH_SIZE = 48;

    private final CollectionRoot root;
    private final PageSource source;
    private final SearchQuery query;
    private final int limit;

    private record PostingList(SearchQuery.Term term, int leafCount) {}

    IndexSearch(CollectionRoot root, PageSource source, SearchQuery query, int limit) {
        this.root = root;
        this.source = source;
        this.query = query;
        this.limit = limit;
    }

    void reportMatches(Consumer<ListingItem> onMatch) throws IOException {
        Cursor<KeyRange> candidates =
                findCandidates(measureLists()).map(id -> KeyRange.ofKey(SearchRows.encodeDocumentKey(id)));
        for (int matchCount = 0; matchCount < limit; ) {
            List<KeyRange> batch = candidates.readUpTo(
                    Math.clamp(limit - matchCount, MIN_DOCUMENT_BATCH_SIZE, MAX_DOCUMENT_BATCH_SIZE));
            if (batch.isEmpty()) {
                return;
            }
            root.documents().prefetchLeaves(source, batch, 1);
            for (int index = 0; index < batch.size() && matchCount < limit; index++) {
                Optional<ListingItem> match = root.documents()
                        .findFirstRow(source, batch.get(index))
                        .map(SearchRows::decodeDocument)
                        .filter(query::matchesItem);
                match.ifPresent(onMatch);
                matchCount += match.isPresent() ? 1 : 0;
            }
        }
    }

    /** The lists from the shortest on. Among equal leaf counts, a longer term is likely to be rarer. */
    private List<PostingList> measureLists() throws IOException {
        Set<SearchQuery.Term> terms = query.listRequiredTerms();
        terms.forEach(term -> root.postings().prefetchReferences(source, term.getPostingRange(), 2));
        List<PostingList> lists = new ArrayList<>();
        for (SearchQuery.Term term : terms) {
            int leafCount = 0;
            for (Level level : root.postings().getLevels()) {
                leafCount = Math.max(
                        leafCount,
                        level.listLeaves(source, term.getPostingRange(), MAX_COUNTED_LEAF_COUNT)
                                .size());
            }
            lists.add(new PostingList(term, leafCount));
        }
        lists.sort(Comparator.comparingInt(PostingList::leafCount)
                .thenComparingInt(list -> -list.term().text().length()));
        return lists;
    }

    /** The ascending ids of documents that may match. */
    private Cursor<Integer> findCandidates(List<PostingList> lists) throws IOException {
        List<PostingList> shortLists = selectShortLists(lists);
        Stream<PostingList> longLists = lists.stream()
                .skip(shortLists.size())
                .filter(list -> !list.term().isPrefix() || list.leafCount() <= MAX_PREFIX_LEAF_COUNT)
                .limit(MAX_LONG_LIST_COUNT);
        root.documents().prefetchReferences(source, KeyRange.ALL, MAX_DOCUMENT_INDEX_PAGE_COUNT);
        if (shortLists.isEmpty()) {
            // Without any list, the query has only prefixes so common that a scan of the documents soon finds matches.
            Optional<Cursor<Integer>> ids = intersectLists(longLists.toList(), LONG_READ_AHEAD_COUNT);
            return ids.isPresent()
                    ? ids.get()
                    : root.documents()
                            .scanRows(source, KeyRange.ALL, LONG_READ_AHEAD_COUNT)
                            .map(SearchRows::decodeDocumentId);
        }
        int[] ids = sortIds(intersectLists(shortLists, MAX_SHORT_LEAF_COUNT).orElseThrow());
        Cursor<Integer> shortIds = Cursor.ofIterator(Arrays.stream(ids).iterator());
        // Each candidate that a long list excludes saves about one fetch.
        return intersectLists(
                        longLists
                                .filter(list -> ids.length > limit + 2L * list.leafCount())
                                .toList(),
                        LONG_READ_AHEAD_COUNT)
                .map(longIds -> intersectIds(shortIds, longIds))
                .orElse(shortIds);
    }

    private static List<PostingList> selectShortLists(List<PostingList> lists) {
        List<PostingList> shortLists = new ArrayList<>();
        int leafCount = 0;
        for (PostingList list : lists) {
            leafCount += list.leafCount();
            if (leafCount <= MAX_SHORT_LEAF_COUNT && shortLists.size() < MAX_SHORT_LIST_COUNT) {
                shortLists.add(list);
            }
        }
        return shortLists;
    }

    private Optional<Cursor<Integer>> intersectLists(List<PostingList> lists, int readAheadCount) throws IOException {
        root.postings()
                .prefetchLeaves(
                        source,
                        lists.stream()
                                .map(list -> list.term().getPostingRange())
                                .toList(),
                        readAheadCount);
        List<Cursor<Integer>> cursors = new ArrayList<>();
        for (PostingList list : lists) {
            cursors.add(readIds(list.term(), readAheadCount));
        }
        return cursors.stream().reduce(IndexSearch::intersectIds);
    }

    private Cursor<Integer> readIds(SearchQuery.Term term, int readAheadCount) throws IOException {
        Cursor<Integer> ids = root.postings()
                .scanRows(source, term.getPostingRange(), term.isPrefix() ? MAX_PREFIX_LEAF_COUNT : readAheadCount)
                .map(SearchRows::decodeDocumentId);
        return term.isPrefix() ? Cursor.ofIterator(Arrays.stream(sortIds(ids)).iterator()) : ids;
    }

    private static int[] sortIds(Cursor<Integer> ids) throws IOException {
        IntStream.Builder builder = IntStream.builder();
        ids.forEach(builder::add);
        return builder.build().sorted().distinct().toArray();
    }

    private static Cursor<Integer> intersectIds(Cursor<Integer> leftIds, Cursor<Integer> rightIds) {
        return () -> {
            Integer left = leftIds.readNext();
            Integer right = left == null ? null : rightIds.readNext();
            while (left != null && right != null) {
                if (left < right) {
                    left = leftIds.readNext();
                } else if (right < left) {
                    right = rightIds.readNext();
                } else {
                    return left;
                }
            }
            return null;
        };
    }
}
