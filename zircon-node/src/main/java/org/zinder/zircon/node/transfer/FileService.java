package org.zinder.zircon.node.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.ContentKind;
import org.zinder.zircon.core.file.FileKey;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.Metadata;

/**
 * Publishes and opens files. A node has one instance, which is thread-safe and whose methods block. All its state
 * belongs to a running request and ends with the last one that uses it ({@code no-traces}).
 */
public final class FileService {
    private static final long MAX_DEFAULT_BUDGET_BYTES = 48L << 20;

    private record Reference(SharedContent content, int count) {}

    private final ChunkNetwork network;
    private final NameService names;
    private final MemoryBudget budget;
    private final SecureRandom random = new SecureRandom();
    private final Map<FileLink, Reference> openLinks = new HashMap<>();
    private final Map<String, Upload> uploads = new ConcurrentHashMap<>();

    /** Lets transfers use three eighths of the heap, up to 48 MiB: a video and a document at full speed. */
    public FileService(ChunkNetwork network) {
        this(
                network,
                Math.clamp(
                        Runtime.getRuntime().maxMemory() / 8 * 3,
                        MemoryBudget.MIN_CAPACITY_BYTES,
                        MAX_DEFAULT_BUDGET_BYTES));
    }

    public FileService(ChunkNetwork network, long memoryBudgetBytes) {
        this.network = network;
        names = new NameService(network);
        budget = new MemoryBudget(memoryBudgetBytes);
    }

    /** Reads {@code content} to its end, and returns the link once every chunk is saved. */
    public FileLink publish(Metadata metadata, InputStream content) throws IOException {
        return publish(metadata, content, null, null);
    }

    /**
     * Publishes with progress reports or resumes.
     *
     * @param content the complete content, also when resuming; for a directory its packed form
     * @param uploadId a name for {@link #getUploadProgress}, chosen by the caller
     * @param resumeToken from the progress of an interrupted upload of the same content
     */
    public FileLink publish(
            Metadata metadata, InputStream content, @Nullable String uploadId, @Nullable String resumeToken)
            throws IOException {
        if (!network.canInsert()) {
            throw TransferException.createNotPublisher();
        }
        Upload upload = new Upload(
                resumeToken == null
                        ? Checkpoint.createInitial(FileKey.generate(random))
                        : Checkpoint.parseToken(resumeToken));
        if (uploadId != null && uploads.putIfAbsent(uploadId, upload) != null) {
            throw new IllegalArgumentException("a running upload already has this uploadId");
        }
        try (ChunkNetwork.Session session = network.openSession();
                InsertWindow window = new InsertWindow(session, budget)) {
            boolean isDirectory = metadata.kind() == ContentKind.DIRECTORY;
            return upload.publish(
                    metadata, isDirectory ? ValidatedDirectoryStream.wrapContent(content) : content, window);
        } finally {
            if (uploadId != null) {
                uploads.remove(uploadId);
            }
        }
    }

    /** The progress of a running upload. */
    public Optional<UploadProgress> getUploadProgress(String uploadId) {
        return Optional.ofNullable(uploads.get(uploadId)).map(Upload::getProgress);
    }

    public NameService getNames() {
        return names;
    }

    /** Resolves a name, and fetches the root unless another open {@link Publication} already has it. */
    public Publication open(FileLink linkOrName) throws IOException {
        FileLink link = names.resolveLink(linkOrName);
        SharedContent content = retainContent(link);
        try {
            return new Publication(content, content.getTree().getManifest(), () -> releaseContent(link));
        } catch (IOException | RuntimeException e) {
            releaseContent(link);
            throw e;
        }
    }

    private synchronized SharedContent retainContent(FileLink link) {
        Reference reference = openLinks.get(link);
        SharedContent content =
                reference == null ? new SharedContent(network.openSession(), link, budget) : reference.content();
        openLinks.put(link, new Reference(content, reference == null ? 1 : reference.count() + 1));
        return content;
    }

    private synchronized void releaseContent(FileLink link) {
        Reference reference = openLinks.remove(link);
        if (reference != null && reference.count() > 1) {
            openLinks.put(link, new Reference(reference.content(), reference.count() - 1));
        } else if (reference != null) {
            reference.content().close();
        }
    }
}
