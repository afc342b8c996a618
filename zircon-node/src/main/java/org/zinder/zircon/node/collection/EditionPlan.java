package org.zinder.zircon.node.collection;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.zinder.zircon.core.collection.ChangeSet;
import org.zinder.zircon.core.collection.ContentHash;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.node.client.SourceFile;
import org.zinder.zircon.node.client.SourceStream;

/** The changes of an edition, and one local file for each content that the base edition lacks. */
record EditionPlan(ChangeSet changes, SequencedMap<ContentHash, SourceFile> newFiles) {
    private record Location(FileLink pack, long offset) {}

    long getNewContentBytes() {
        return newFiles.values().stream().mapToLong(SourceFile::sizeBytes).sum();
    }

    /** Sends {@code newFiles}, and makes the entries of {@code changes} refer to them. */
    void uploadContent(PackUploader uploader, PackJournal journal) throws IOException {
        Map<ContentHash, Location> locations = new ConcurrentHashMap<>();
        for (List<ContentHash> members : groupIntoPacks(journal.listResumablePacks(newFiles.keySet()))) {
            List<SourceStream.HashedFile> files = members.stream()
                    .map(hash -> new SourceStream.HashedFile(getFile(hash), hash))
                    .toList();
            long sizeBytes = files.stream()
                    .mapToLong(member -> member.file().sizeBytes())
                    .sum();
            uploader.submitPack(members, sizeBytes, () -> new SourceStream(files), link -> {
                long offset = 0;
                for (SourceStream.HashedFile member : files) {
                    locations.put(member.hash(), new Location(link, offset));
                    offset += member.file().sizeBytes();
                }
            });
        }
        uploader.awaitAllSaved();
        changes.assignSources(entry -> {
            Location location = Objects.requireNonNull(locations.get(entry.hash()));
            return entry.withSource(location.pack(), location.offset());
        });
    }

    /** A file that exceeds the size of a pack is alone in one. */
    private List<List<ContentHash>> groupIntoPacks(List<List<ContentHash>> resumedPacks) {
        Set<ContentHash> remainingHashes = new LinkedHashSet<>(newFiles.keySet());
        resumedPacks.forEach(members -> members.forEach(remainingHashes::remove));
        List<List<ContentHash>> packs = new ArrayList<>(resumedPacks);
        long freeBytes = 0;
        for (ContentHash hash : remainingHashes) {
            if (getFile(hash).sizeBytes() > freeBytes) {
                packs.add(new ArrayList<>());
                freeBytes = PackUploader.MAX_PACK_BYTES;
            }
            packs.getLast().add(hash);
            freeBytes -= getFile(hash).sizeBytes();
        }
        return packs;
    }

    private SourceFile getFile(ContentHash hash) {
        return Objects.requireNonNull(newFiles.get(hash));
    }
}
