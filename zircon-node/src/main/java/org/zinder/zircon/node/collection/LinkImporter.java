package org.zinder.zircon.node.collection;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.zinder.zircon.core.collection.CollectionEntry;
import org.zinder.zircon.core.collection.CollectionReader;
import org.zinder.zircon.core.file.ContentKind;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.node.client.DirectoryClient;
import org.zinder.zircon.node.transfer.ParallelMapper;

/** Turns links into entries that refer to their content. A directory gives one entry for each of its own. */
final class LinkImporter {
    private static final int MAX_CONCURRENT_LISTING_COUNT = 16;

    private final DirectoryClient directories;

    LinkImporter(DirectoryClient directories) {
        this.directories = directories;
    }

    List<CollectionEntry> importLinks(List<CollectionUpdate.LinkAddition> links, CollectionReader base)
            throws IOException {
        Map<String, CollectionEntry> baseEntries = base.findEntries(
                links.stream().map(CollectionUpdate.LinkAddition::path).sorted().toList());
        List<CollectionEntry> entries = new ArrayList<>();
        Map<LinkTarget, List<String>> pathsByTarget = new LinkedHashMap<>();
        for (CollectionUpdate.LinkAddition link : links) {
            // A catalog that is given for every edition then costs fetches for its new links only.
            if (baseEntries.get(link.path()) instanceof CollectionEntry entry && isWholeFile(entry, link.target())) {
                entries.add(entry);
            } else {
                pathsByTarget
                        .computeIfAbsent(link.target(), _ -> new ArrayList<>())
                        .add(link.path());
            }
        }
        ParallelMapper.mapElements(
                        List.copyOf(pathsByTarget.entrySet()),
                        MAX_CONCURRENT_LISTING_COUNT,
                        target -> importTarget(target.getKey(), target.getValue()))
                .forEach(entries::addAll);
        return entries;
    }

    /** An entry in a packed directory follows the listing, and one in a pack of this collection has a hash. */
    private static boolean isWholeFile(CollectionEntry entry, LinkTarget target) {
        return target.path().isEmpty()
                && target.link().equals(entry.file().source())
                && entry.file().offset() == 0
                && entry.hash() == null;
    }

    private List<CollectionEntry> importTarget(LinkTarget target, List<String> paths) throws IOException {
        List<CollectionEntry> listing = new ArrayList<>();
        // Another publisher's hash is only a claim. Believing it would let that content stand in for a local file.
        directories.listEntries(
                target, entry -> listing.add(new CollectionEntry(entry.file(), null, entry.description())));
        boolean isFile = listing.size() == 1 && listing.getFirst().getPath().equals(target.path());
        String name = target.path().substring(target.path().lastIndexOf('/') + 1);
        if (target.path().isEmpty()) {
            Metadata metadata = directories.getLinkInfo(target.link()).metadata();
            isFile = metadata.kind() == ContentKind.FILE;
            name = metadata.name();
        }
        List<CollectionEntry> entries = new ArrayList<>();
        int prefixLength = EntryPaths.toPrefix(target.path()).length();
        for (String path : paths) {
            boolean keepsName = path.isEmpty() || path.endsWith("/");
            if (keepsName && name.isEmpty()) {
                throw new IllegalArgumentException(
                        "a link was published without a name, so it needs a path in a catalog");
            }
            String fullPath = keepsName ? path + name : path;
            for (CollectionEntry entry : listing) {
                entries.add(entry.withPath(
                        isFile ? fullPath : fullPath + "/" + entry.getPath().substring(prefixLength)));
            }
        }
        return entries;
    }
}
