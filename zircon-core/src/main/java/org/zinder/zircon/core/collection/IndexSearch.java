package org.zinder.zircon.core.collection;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.zinder.zircon.core.table.Cursor;
import org.zinder.zircon.core.table.KeyRange;
import org.zinder.zircon.core.table.Level;
import org.zinder.zircon.core.table.PageAddress;
import org.zinder.zircon.core.table.PageSource;

/**
 * One search, in three round trips after the root: index pages, postings, documents. The postings only narrow down the
 * candidates, and each candidate's document is tested against the whole query. So the search can leave out any posting
 * list that would cost more fetches than it saves.
 */
final class IndexSearch {
    private static final int MAX_LIST_COUNT = 6;

    /** The lists share this many leaves of a level in their first round trip. */
    private static final int MAX_PREFETCHED_LEAF_COUNT = 16;

    private static final int READ_AHEAD_COUNT = 6;

    /** The postings of a prefix are not in document order, so they must be fetched whole. */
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
        if (!query.isCoveredByIndex(root)) {
            // No list can narrow down the candidates: an older index may have a word only inside a longer term.
            root.documents()
                    .scanRows(source, KeyRange.ALL, SearchRows.SCAN_READ_AHEAD_COUNT)
                    .map(SearchRows::decodeDocument)
                    .filter(query::matchesItem)
                    .limit(limit)
                    .forEach(onMatch);
            return;
        }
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

    /** The usable lists from the shortest on. Among equal leaf counts, a longer term is likely to be rarer. */
    private List<PostingList> measureLists() throws IOException {
        Set<SearchQuery.Term> terms = query.listRequiredTerms();
        terms.stream()
                .flatMap(term -> term.listPostingRanges().stream())
                .forEach(range -> root.postings().prefetchReferences(source, range, 2));
        List<PostingList> lists = new ArrayList<>();
        for (SearchQuery.Term term : terms) {
            int leafCount = 0;
            for (Level level : root.postings().getLevels()) {
                Set<PageAddress> leaves = new HashSet<>();
                for (KeyRange range : term.listPostingRanges()) {
                    level.listLeaves(source, range, MAX_COUNTED_LEAF_COUNT)
                            .forEach(leaf -> leaves.add(leaf.getAddress()));
                }
                leafCount = Math.max(leafCount, leaves.size());
            }
            if (!term.isPrefix() || leafCount <= MAX_PREFIX_LEAF_COUNT) {
                lists.add(new PostingList(term, leafCount));
            }
        }
        lists.sort(Comparator.comparingInt(PostingList::leafCount)
                .thenComparingInt(list -> -list.term().text().length()));
        return lists.stream().limit(MAX_LIST_COUNT).toList();
    }

    /** The ascending ids of documents that may match. The cursor waits only for the leaves that its next id needs. */
    private Cursor<Integer> findCandidates(List<PostingList> lists) throws IOException {
        int[] prefetchedCounts = prefetchLists(lists);
        root.documents().prefetchReferences(source, KeyRange.ALL, MAX_DOCUMENT_INDEX_PAGE_COUNT);
        if (lists.isEmpty()) {
            // The query has only prefixes so common that a scan of the documents soon finds matches.
            return root.documents()
                    .scanRows(source, KeyRange.ALL, READ_AHEAD_COUNT)
                    .map(SearchRows::decodeDocumentId);
        }
        Cursor<Integer> ids = readIds(lists.getFirst().term());
        for (int index = 1; index < lists.size(); index++) {
            int maxCandidateCount = getBreakEvenCount(lists.get(index), prefetchedCounts[index]);
            List<Integer> firstIds = ids.readUpTo(maxCandidateCount + 1);
            if (firstIds.size() <= maxCandidateCount) {
                return Cursor.of(firstIds);
            }
            ids = intersectIds(
                    Cursor.of(firstIds).concat(ids), readIds(lists.get(index).term()));
        }
        return ids;
    }

    /** Requests an equal number of leaves of each list, or all that it has, and returns these numbers. */
    private int[] prefetchLists(List<PostingList> lists) throws IOException {
        int[] leafCounts = new int[lists.size()];
        int remainingCount = MAX_PREFETCHED_LEAF_COUNT;
        for (int index = 0; index < lists.size(); index++) {
            PostingList list = lists.get(index);
            leafCounts[index] = Math.min(list.leafCount(), remainingCount / (lists.size() - index));
            remainingCount -= leafCounts[index];
            root.postings().prefetchLeaves(source, list.term().listPostingRanges(), leafCounts[index]);
        }
        return leafCounts;
    }

    /** Up to this many candidates, fetching their documents is no slower than reading {@code list}. */
    private int getBreakEvenCount(PostingList list, int prefetchedCount) {
        int missingCount = list.leafCount() - prefetchedCount;
        return missingCount == 0 ? list.leafCount() : Math.min(limit, MAX_DOCUMENT_BATCH_SIZE) + 2 * missingCount;
    }

    private Cursor<Integer> readIds(SearchQuery.Term term) throws IOException {
        if (!term.isPrefix()) {
            return scanIds(term.listPostingRanges().getFirst(), READ_AHEAD_COUNT);
        }
        IntStream.Builder ids = IntStream.builder();
        for (KeyRange range : term.listPostingRanges()) {
            scanIds(range, MAX_PREFIX_LEAF_COUNT).forEach(ids::add);
        }
        return Cursor.ofIterator(
                Arrays.stream(ids.build().sorted().distinct().toArray()).iterator());
    }

    private Cursor<Integer> scanIds(KeyRange range, int readAheadCount) throws IOException {
        return root.postings().scanRows(source, range, readAheadCount).map(SearchRows::decodeDocumentId);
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
