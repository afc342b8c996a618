package org.zinder.zircon.node.collection;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.zinder.zircon.core.collection.ChangeSet;
import org.zinder.zircon.core.collection.CollectionEntry;
import org.zinder.zircon.core.collection.CollectionReader;
import org.zinder.zircon.core.collection.ContentHash;
import org.zinder.zircon.core.collection.Description;
import org.zinder.zircon.core.collection.EditionComparison;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.node.client.SourceFile;
import org.zinder.zircon.node.transfer.ParallelMapper;
import org.zinder.zircon.node.transfer.TransferException;

/** Compares an update with its base edition, without sending anything. */
final class EditionPlanner {
    /** More threads would make a spinning disk seek, and gain little on others. */
    private static final int HASH_THREAD_COUNT = 4;

    private final CollectionReader base;
    private final SortedMap<String, CollectionEntry> entries = new TreeMap<>();
    private final Map<ContentHash, SourceFile> filesByHash = new HashMap<>();
    private final Set<String> removedPaths = new HashSet<>();

    EditionPlanner(CollectionReader base) {
        this.base = base;
    }

    void addSource(
            CollectionUpdate.SourceAddition addition, ParallelMapper.Mapper<SourceFile, ContentHash> hashFunction)
            throws IOException {
        List<SourceFile> files = addition.source().listFiles();
        List<CollectionEntry> hashedEntries = ParallelMapper.mapElements(
                files,
                HASH_THREAD_COUNT,
                file -> new CollectionEntry(
                        new FileEntry(addition.prefix() + file.relativePath(), 0, file.sizeBytes()),
                        file.sizeBytes() == 0 ? null : hashFunction.mapElement(file),
                        Description.NONE));
        for (int index = 0; index < files.size(); index++) {
            addEntry(hashedEntries.get(index));
            if (hashedEntries.get(index).hash() instanceof ContentHash hash) {
                filesByHash.putIfAbsent(hash, files.get(index));
            }
        }
    }

    void addEntry(CollectionEntry entry) {
        if (entries.put(CollectionUpdate.requirePath(entry.getPath()), entry) instanceof CollectionEntry other
                && !other.equals(entry)) {
            throw new IllegalArgumentException("two different files would get the path '" + entry.getPath() + "'");
        }
    }

    /** Removes {@code paths} from the base edition and from {@code packedEntries}, and keeps the rest of those. */
    void removePaths(Set<String> paths, List<CollectionEntry> packedEntries) throws IOException {
        for (String path : paths) {
            String prefix = EntryPaths.toPrefix(path);
            List<CollectionEntry> removedEntries = base.listEntries(prefix, "").readAll();
            base.findEntry(path).ifPresent(removedEntries::add);
            packedEntries.stream()
                    .filter(entry ->
                            entry.getPath().equals(path) || entry.getPath().startsWith(prefix))
                    .forEach(removedEntries::add);
            if (removedEntries.isEmpty()) {
                throw new TransferException(
                        TransferException.Reason.NOT_FOUND, "the collection has no path '" + path + "'");
            }
            removedEntries.forEach(entry -> removedPaths.add(entry.getPath()));
        }
        packedEntries.stream()
                .filter(entry -> !removedPaths.contains(entry.getPath()))
                .forEach(entry -> entries.putIfAbsent(entry.getPath(), entry));
    }

    /** Call this once, after all additions and removals. */
    EditionPlan createPlan(CollectionUpdate update) throws IOException {
        applyDescriptions(update);
        if (update.replacesAll() && base.root().entries().hasPages()) {
            removedPaths.addAll(EditionComparison.findCandidatePaths(base, entries.values()));
            entries.keySet().retainAll(removedPaths);
        }
        for (CollectionEntry oldEntry : base.findEntries(entries.keySet()).values()) {
            boolean isDescribed = update.getDescriptions().containsKey(oldEntry.getPath());
            entries.computeIfPresent(oldEntry.getPath(), (_, entry) -> inheritFields(entry, oldEntry, isDescribed));
        }
        Map<ContentHash, CollectionEntry> publishedEntries =
                base.findContents(listUnpublishedFiles().keySet());
        entries.replaceAll((_, entry) ->
                entry.lacksSource() && publishedEntries.get(entry.hash()) instanceof CollectionEntry published
                        ? inheritFields(entry, published, true)
                        : entry);
        ChangeSet changes = new ChangeSet(base, entries.values(), removedPaths);
        Optional<String> conflict = changes.findConflictingPath();
        if (conflict.isPresent()) {
            throw new IllegalArgumentException(
                    "'" + conflict.get() + "' would be both a file and a directory; remove one first");
        }
        return new EditionPlan(changes, listUnpublishedFiles());
    }

    private void applyDescriptions(CollectionUpdate update) throws IOException {
        if (!update.replacesAll()) {
            List<String> keptPaths = update.getDescriptions().keySet().stream()
                    .filter(path -> !entries.containsKey(path) && !removedPaths.contains(path))
                    .sorted()
                    .toList();
            entries.putAll(base.findEntries(keptPaths));
        }
        update.getDescriptions().forEach((path, description) -> {
            if (path.endsWith("/")
                    || entries.computeIfPresent(path, (_, entry) -> entry.withDescription(description)) == null) {
                throw new IllegalArgumentException(
                        "the catalog describes '" + path + "', but the collection would have no file with this path");
            }
        });
    }

    private static CollectionEntry inheritFields(CollectionEntry entry, CollectionEntry oldEntry, boolean isDescribed) {
        boolean hasSameContent = entry.hash() != null
                && entry.hash().equals(oldEntry.hash())
                && entry.file().sizeBytes() == oldEntry.file().sizeBytes();
        boolean hasOwnDescription = isDescribed || !entry.description().equals(Description.NONE);
        return (hasSameContent ? oldEntry.withPath(entry.getPath()) : entry)
                .withDescription(hasOwnDescription ? entry.description() : oldEntry.description());
    }

    /** In path order, so that neighbors in a directory become neighbors in a pack. */
    private SequencedMap<ContentHash, SourceFile> listUnpublishedFiles() {
        SequencedMap<ContentHash, SourceFile> files = new LinkedHashMap<>();
        for (CollectionEntry entry : entries.values()) {
            if (entry.lacksSource() && entry.hash() instanceof ContentHash hash) {
                files.put(hash, Objects.requireNonNull(filesByHash.get(hash)));
            }
        }
        return files;
    }
}
