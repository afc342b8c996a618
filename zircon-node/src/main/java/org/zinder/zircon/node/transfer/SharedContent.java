package org.zinder.zircon.node.transfer;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.DirectoryIndex;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.Manifest;

/** What the concurrent requests for one link share: tunnels, the hash tree and a directory's page table. */
final class SharedContent {
    private final ChunkNetwork.Session session;
    private final FileLink link;
    private final MemoryBudget budget;
    private final Lock treeLock = new ReentrantLock();
    private final Lock directoryLock = new ReentrantLock();
    private @Nullable ChunkTree tree;
    private @Nullable DirectoryIndex directoryIndex;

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

    DirectoryIndex getDirectoryIndex() throws IOException {
        Blocking.acquireLock(directoryLock);
        try {
            if (directoryIndex == null) {
                directoryIndex = fetchDirectoryIndex();
            }
            return directoryIndex;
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
        session.close();
    }

    private DirectoryIndex fetchDirectoryIndex() throws IOException {
        long sizeBytes = getTree().getManifest().getLayout().sizeBytes();
        byte[] firstBlock = readRange(0, Math.min(sizeBytes, ChunkCipher.BLOCK_BYTES));
        InputStream start = new ByteArrayInputStream(firstBlock);
        int tableBytes = DirectoryIndex.decodeTableLength(start.readNBytes(DirectoryIndex.HEADER_BYTES), sizeBytes);
        DirectoryIndex index = DirectoryIndex.decodeTable(
                tableBytes <= start.available()
                        ? start.readNBytes(tableBytes)
                        : readRange(DirectoryIndex.HEADER_BYTES, tableBytes));
        index.verifySize(sizeBytes);
        return index;
    }

    byte[] readRange(long offset, long length) throws IOException {
        try (InputStream stream = openRange(offset, length)) {
            return stream.readAllBytes();
        }
    }
}
