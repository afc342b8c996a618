package org.zinder.zircon.node.transfer;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.collection.CollectionRoot;
import org.zinder.zircon.core.collection.DirectoryReader;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.Manifest;

/** What the concurrent requests for one link share: tunnels, the hash tree and a directory's pages. */
final class SharedContent {
    private final ChunkNetwork.Session session;
    private final FileLink link;
    private final MemoryBudget budget;
    private final Lock treeLock = new ReentrantLock();
    private final Lock directoryLock = new ReentrantLock();
    private @Nullable ChunkTree tree;
    private byte @Nullable [] firstBlock;
    private @Nullable DirectoryReader directory;
    private volatile @Nullable OpenCollection collection;

    SharedContent(ChunkNetwork.Session session, FileLink link, MemoryBudget budget) {
        this.session = session;
        this.link = link;
        this.budget = budget;
    }

    FileLink getLink() {
        return link;
    }

    ChunkTree getTree() throws IOException {
        Blocking.acquireLock(treeLock);
        try {
            if (tree == null) {
                tree = new ChunkTree(session, link);
            }
            return tree;
        } finally {
            treeLock.unlock();
        }
    }

    long getSizeBytes() throws IOException {
        return getTree().getManifest().getLayout().sizeBytes();
    }

    /** Empty for a packed directory. The content must be a directory. */
    Optional<OpenCollection> findCollection() throws IOException {
        // The size alone identifies most packed directories, so their download waits for no additional fetch.
        if (getSizeBytes() > CollectionRoot.MAX_SIZE_BYTES) {
            return Optional.empty();
        }
        Blocking.acquireLock(directoryLock);
        try {
            if (collection == null && getSizeBytes() > 0 && getFirstBlock()[0] == CollectionRoot.VERSION) {
                CollectionRoot root = CollectionRoot.decode(readRange(0, getSizeBytes()));
                collection = new OpenCollection(root, session, source -> new SharedContent(session, source, budget));
            }
            return Optional.ofNullable(collection);
        } finally {
            directoryLock.unlock();
        }
    }

    /** The content must be a directory. */
    DirectoryReader getDirectory() throws IOException {
        Blocking.acquireLock(directoryLock);
        try {
            if (directory == null) {
                Optional<OpenCollection> found = findCollection();
                directory = found.isPresent() ? found.get().getReader() : PackedDirectory.read(this, getFirstBlock());
            }
            return directory;
        } finally {
            directoryLock.unlock();
        }
    }

    /** The caller has checked that the range lies inside the content. */
    InputStream openRange(long offset, long length) throws IOException {
        Manifest manifest = getTree().getManifest();
        if (length == 0) {
            return InputStream.nullInputStream();
        }
        return manifest.getLayout().isInline()
                ? new ByteArrayInputStream(manifest.copyInlineContent((int) offset, (int) length))
                : new RangeStream(getTree(), budget, offset, length);
    }

    void close() {
        if (collection instanceof OpenCollection openCollection) {
            openCollection.close();
        }
        session.close();
    }

    private byte[] getFirstBlock() throws IOException {
        if (firstBlock == null) {
            firstBlock = readRange(0, Math.min(getSizeBytes(), ChunkCipher.BLOCK_BYTES));
        }
        return firstBlock;
    }

    byte[] readRange(long offset, long length) throws IOException {
        try (InputStream stream = openRange(offset, length)) {
            return stream.readAllBytes();
        }
    }
}
