package org.zinder.zircon.node.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.DigestInputStream;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.collection.ContentHash;
import org.zinder.zircon.core.model.Sha256;
import org.zinder.zircon.node.files.FileErrors;
import org.zinder.zircon.node.transfer.BlockInputStream;

/** The concatenated bytes of local files. It fails at the end of a file that does not have its expected hash. */
public final class SourceStream extends BlockInputStream {
    private static final int BUFFER_BYTES = 65_536;

    private final Iterator<HashedFile> remainingFiles;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private @Nullable HashedFile currentFile;
    private DigestInputStream content = new DigestInputStream(InputStream.nullInputStream(), Sha256.createDigest());
    private long offset;

    public record HashedFile(SourceFile file, ContentHash hash) {}

    public SourceStream(List<HashedFile> files) {
        remainingFiles = files.iterator();
    }

    @Override
    protected @Nullable ByteBuffer readBlock() throws IOException {
        if (currentFile == null) {
            if (!remainingFiles.hasNext()) {
                return null;
            }
            currentFile = remainingFiles.next();
            currentFile.file().requireContent(currentFile.hash());
            content = currentFile.file().openContent();
            offset = 0;
        }
        SourceFile file = currentFile.file();
        int count = FileErrors.callWithPath(file.path(), () -> content.readNBytes(buffer, 0, buffer.length));
        offset += count;
        if (count < buffer.length || offset > file.sizeBytes()) {
            content.close();
            file.requireUnchanged(offset == file.sizeBytes()
                    && currentFile
                            .hash()
                            .equals(new ContentHash(content.getMessageDigest().digest())));
            currentFile = null;
        } else {
            // A changed block must not be sent under the key of the unchanged content.
            file.requireUnchanged(true);
        }
        return ByteBuffer.wrap(buffer, 0, count);
    }

    @Override
    public void close() throws IOException {
        content.close();
    }
}
