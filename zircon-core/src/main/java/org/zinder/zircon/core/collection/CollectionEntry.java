package org.zinder.zircon.core.collection;

import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileLink;

/**
 * A file or an empty directory of a collection.
 *
 * @param file in a published collection, has a source unless it is empty
 * @param hash absent if the file is empty, or the publisher added a link without reading it
 */
public record CollectionEntry(FileEntry file, @Nullable ContentHash hash, Description description) {
    public String getPath() {
        return file.path();
    }

    public CollectionEntry withPath(String path) {
        return new CollectionEntry(
                new FileEntry(path, file.offset(), file.sizeBytes(), file.source()), hash, description);
    }

    public CollectionEntry withSource(FileLink source, long offset) {
        return new CollectionEntry(new FileEntry(file.path(), offset, file.sizeBytes(), source), hash, description);
    }

    public boolean lacksSource() {
        return file.sizeBytes() > 0 && file.source() == null;
    }

    public CollectionEntry withDescription(Description newDescription) {
        return new CollectionEntry(file, hash, newDescription);
    }

    public ListingItem toListingItem() {
        return ListingItem.ofFile(file, description);
    }
}
