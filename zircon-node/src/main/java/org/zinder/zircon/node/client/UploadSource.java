package org.zinder.zircon.node.client;

import java.io.IOException;
import java.io.InputStream;
import org.zinder.zircon.core.file.Metadata;

/**
 * Content that can be read again, so that its upload can resume.
 *
 * @param resumeId the same for each attempt to publish this content; only a hash of it is stored
 */
public record UploadSource(Metadata metadata, long sizeBytes, String resumeId, Opener opener) {
    /** Opens the content at its start. */
    public interface Opener {
        InputStream openContent() throws IOException;
    }

    /** Omits {@code resumeId}, which may be a path. */
    @Override
    public String toString() {
        return "UploadSource";
    }
}
