package org.zinder.zircon.core.collection;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.table.FieldWriter;
import org.zinder.zircon.core.table.KeyRange;
import org.zinder.zircon.core.table.PageSink;
import org.zinder.zircon.core.table.Row;
import org.zinder.zircon.core.table.SortedRows;
import org.zinder.zircon.core.table.TableUpdate;

/** Writes the pages of the edition that results from one set of changes to a base edition. */
public final class EditionWriter {
    private final CollectionReader base;
    private final TermAnalyzer analyzer;
    private final List<Row> entryRows = new ArrayList<>();
    private final List<Row> documentRows = new ArrayList<>();
    private final PostingChanges postings = new PostingChanges();
    private final Set<Integer> replacedDocumentIds = new HashSet<>();
    private int nextDocumentId;

    private EditionWriter(CollectionReader base, TermAnalyzer analyzer) {
        this.base = base;
        this.analyzer = analyzer;
        nextDocumentId = base.root().nextDocumentId();
    }

    /** Returns the new root once all its pages are saved. */
    public static CollectionRoot writeEdition(ChangeSet changes, TermAnalyzer analyzer, PageSink sink)
            throws IOException {
        EditionWriter writer = new EditionWriter(changes.getBase(), analyzer);
        changes.listChanges().forEach(writer::addRows);
        int termVersion = writer.completeIndex();
        return writer.writePages(changes.computeTotals(), termVersion, sink);
    }

    /** Adds the postings that unchanged documents of an older index may lack, and returns the edition's term version. */
    private int completeIndex() throws InterruptedIOException {
        CollectionRoot root = base.root();
        if (!root.hasAllTerms(analyzer)) {
            try {
                root.documents()
                        .scanRows(base.source(), KeyRange.ALL, SearchRows.SCAN_READ_AHEAD_COUNT)
                        .filter(row -> !replacedDocumentIds.contains(SearchRows.decodeDocumentId(row)))
                        .forEach(this::addMissingPostings);
            } catch (InterruptedIOException e) {
                throw e;
            } catch (IOException _) {
                // An unreadable page must not block changes that do not need it. The next edition tries again.
                return root.termVersion();
            }
        }
        return analyzer.getTermVersion();
    }

    /** An index of any version has the query terms of each document. */
    private void addMissingPostings(Row document) {
        String text = SearchRows.decodeDocument(document).getSearchText();
        Set<String> storedTerms = new HashSet<>(analyzer.extractQueryTerms(text));
        for (String term : analyzer.extractIndexTerms(text)) {
            if (!storedTerms.contains(term)) {
                postings.recordChange(SearchRows.encodeTermPrefix(term), SearchRows.decodeDocumentId(document), false);
            }
        }
    }

    private void addRows(ChangeSet.Change change) {
        CollectionEntry entry = change.entry();
        Row oldRow = change.oldRow();
        int documentId = oldRow == null ? allocateDocumentId() : EntryRows.decodeDocumentId(oldRow);
        entryRows.add(
                entry == null
                        ? Row.createTombstone(EntryRows.encodeEntryKey(change.path()))
                        : EntryRows.encodeEntry(entry, documentId));
        if (change.path().endsWith("/")) {
            return;
        }
        if (oldRow != null) {
            replacedDocumentIds.add(documentId);
        }
        documentRows.add(
                entry == null
                        ? Row.createTombstone(SearchRows.encodeDocumentKey(documentId))
                        : SearchRows.encodeDocument(entry, documentId));
        SortedSet<byte[]> oldPrefixes = listPostingPrefixes(oldRow == null ? null : EntryRows.decodeEntry(oldRow));
        for (byte[] prefix : listPostingPrefixes(entry)) {
            // An earlier release may have indexed the old entry under fewer terms, so a kept one is written again.
            oldPrefixes.remove(prefix);
            postings.recordChange(prefix, documentId, false);
        }
        oldPrefixes.forEach(prefix -> postings.recordChange(prefix, documentId, true));
    }

    private int allocateDocumentId() {
        nextDocumentId = Math.incrementExact(nextDocumentId);
        return nextDocumentId - 1;
    }

    private SortedSet<byte[]> listPostingPrefixes(@Nullable CollectionEntry entry) {
        SortedSet<byte[]> prefixes = new TreeSet<>(Arrays::compareUnsigned);
        if (entry != null) {
            analyzer.extractIndexTerms(entry.toListingItem().getSearchText())
                    .forEach(term -> prefixes.add(SearchRows.encodeTermPrefix(term)));
            if (entry.hash() != null) {
                prefixes.add(SearchRows.encodeHashPrefix(entry.hash()));
            }
        }
        return prefixes;
    }

    private CollectionRoot writePages(Map<String, DirectoryTotals> totalsByPrefix, int termVersion, PageSink sink)
            throws IOException {
        totalsByPrefix.forEach((prefix, totals) -> {
            if (!prefix.isEmpty()) {
                entryRows.add(new Row(
                        EntryRows.encodeDirectoryKey(prefix),
                        totals.entryCount() == 0
                                ? null
                                : totals.write(new FieldWriter()).toBytes()));
            }
        });
        CollectionRoot root = base.root();
        TableUpdate entryUpdate = new TableUpdate(root.entries(), base.source(), sink);
        TableUpdate postingUpdate = new TableUpdate(root.postings(), base.source(), sink);
        TableUpdate documentUpdate = new TableUpdate(root.documents(), base.source(), sink);
        entryUpdate.writeLeaves(SortedRows.sortRows(entryRows), EditionComparison::computeLeafDigest);
        postingUpdate.writeLeaves(postings.sortRows());
        documentUpdate.writeLeaves(SortedRows.sortRows(documentRows));
        sink.flushPages();
        for (TableUpdate update : List.of(entryUpdate, postingUpdate, documentUpdate)) {
            update.writeIndex();
        }
        sink.flushPages();
        return new CollectionRoot(
                totalsByPrefix.getOrDefault("", root.totals()),
                nextDocumentId,
                entryUpdate.toTable(),
                postingUpdate.toTable(),
                documentUpdate.toTable(),
                termVersion);
    }
}
