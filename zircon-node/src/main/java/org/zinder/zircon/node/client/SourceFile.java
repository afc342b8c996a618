package org.zinder.zircon.node.client;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.DigestInputStream;
import org.zinder.zircon.core.collection.ContentHash;
import org.zinder.zircon.core.model.Sha256;
import org.zinder.zircon.node.files.FileErrors;

/**
 * A local file as a scan found it, or an empty directory, whose {@code relativePath} ends in a slash. Reading fails if
 * it has changed since. A write through a memory mapping need not change a timestamp, so a file is hashed first and
 * verified when it is sent: two equal reads prove that it had this content between them.
 */
public record SourceFile(Path path, String relativePath, long sizeBytes, FileTime modifiedTime, FileTime changeTime) {
    public boolean isEmptyDirectory() {
        return relativePath.endsWith("/");
    }

    public ContentHash computeHash() throws IOException {
        try (DigestInputStream content = openContent()) {
            long readBytes = FileErrors.callWithPath(path, () -> content.transferTo(OutputStream.nullOutputStream()));
            requireUnchanged(readBytes == sizeBytes);
            return new ContentHash(content.getMessageDigest().digest());
        }
    }

    DigestInputStream openContent() throws IOException {
        // Opening a pipe that has replaced the file would block.
        requireUnchanged(true);
        return new DigestInputStream(Files.newInputStream(path, LinkOption.NOFOLLOW_LINKS), Sha256.createDigest());
    }

    void requireUnchanged(boolean hasExpectedContent) throws IOException {
        if (!hasExpectedContent
                || !Files.getLastModifiedTime(path).equals(modifiedTime)
                || !readChangeTime(path).equals(changeTime)) {
            throw new IOException(path + ": changed during the upload");
        }
    }

    /** A program can restore a file's modification time, but not its {@code ctime}, which Windows does not expose. */
    static FileTime readChangeTime(Path path) throws IOException {
        boolean isUnix = path.getFileSystem().supportedFileAttributeViews().contains("unix");
        return (FileTime) Files.getAttribute(path, isUnix ? "unix:ctime" : "lastModifiedTime");
    }

    /** Omits the paths, so that no log line can contain a name. */
    @Override
    public String toString() {
        return "SourceFile";
    }
}
