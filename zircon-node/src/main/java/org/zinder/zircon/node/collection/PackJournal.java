package org.zinder.zircon.node.collection;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.zinder.zircon.core.collection.ContentHash;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.node.client.LocalFiles;
import org.zinder.zircon.node.config.ApiEndpoint;
import org.zinder.zircon.node.files.FileErrors;
import org.zinder.zircon.node.identity.PrivateFiles;

/**
 * The packs of an unfinished edition. A pack is one link that holds several files or pages, and is identified by the
 * hashes of these members. Each line has the members' ids, and once the pack is saved its encrypted link. A lost or
 * damaged line only makes the next attempt send that pack again.
 */
final class PackJournal {
    private static final Pattern LINE = Pattern.compile("([0-9a-f]+) ([0-9a-f]*)");
    private static final int ID_LENGTH = 2 * Long.BYTES;

    private final Path stateDirectory;
    private final Path path;
    private final Map<String, String> encryptedLinksByMemberIds = new LinkedHashMap<>();

    /** The name depends on the node's API token, because packs that are saved in one network are not in another. */
    PackJournal(Path stateDirectory, ApiEndpoint endpoint, String resumeId) throws IOException {
        this.stateDirectory = stateDirectory;
        path = stateDirectory.resolve(LocalFiles.computeHashName(endpoint.token(), resumeId) + ".packs");
        byte[] text =
                Files.isRegularFile(path) ? FileErrors.callWithPath(path, () -> Files.readAllBytes(path)) : new byte[0];
        new String(text, UTF_8)
                .lines()
                .map(LINE::matcher)
                .filter(line -> line.matches()
                        && line.group(1).length() % ID_LENGTH == 0
                        && line.group(2).length() % 2 == 0)
                .forEach(line -> encryptedLinksByMemberIds.put(line.group(1), line.group(2)));
    }

    /** The started packs that consist of {@code hashes} only, without overlap. Forming them again lets them resume. */
    synchronized List<List<ContentHash>> listResumablePacks(Collection<ContentHash> hashes) {
        if (encryptedLinksByMemberIds.isEmpty()) {
            return List.of();
        }
        Map<String, ContentHash> hashesById = new HashMap<>();
        hashes.forEach(hash -> hashesById.put(encodeIds(List.of(hash)), hash));
        List<List<ContentHash>> packs = new ArrayList<>();
        for (String memberIds : encryptedLinksByMemberIds.keySet()) {
            List<String> ids = IntStream.range(0, memberIds.length() / ID_LENGTH)
                    .mapToObj(index -> memberIds.substring(index * ID_LENGTH, (index + 1) * ID_LENGTH))
                    .distinct()
                    .toList();
            if (hashesById.keySet().containsAll(ids)) {
                packs.add(ids.stream()
                        .map(id -> Objects.requireNonNull(hashesById.remove(id)))
                        .toList());
            }
        }
        return packs;
    }

    synchronized Optional<FileLink> findLink(List<ContentHash> members) {
        return Optional.ofNullable(encryptedLinksByMemberIds.get(encodeIds(members)))
                .flatMap(text ->
                        createCipher(members).decryptValue(HexFormat.of().parseHex(text)))
                .map(FileLink::fromBytes);
    }

    void recordStart(List<ContentHash> members) throws IOException {
        appendLine(encodeIds(members), "");
    }

    void recordLink(List<ContentHash> members, FileLink link) throws IOException {
        appendLine(
                encodeIds(members),
                HexFormat.of().formatHex(createCipher(members).encryptValue(link.toBytes())));
    }

    /** Deletes the journal, and passes the ids of the packs that never finished to {@code onAbandonedPack}. */
    synchronized void delete(Consumer<String> onAbandonedPack) {
        encryptedLinksByMemberIds.forEach((memberIds, link) -> {
            if (link.isEmpty()) {
                onAbandonedPack.accept(memberIds);
            }
        });
        try {
            Files.deleteIfExists(path);
        } catch (IOException ignored) {
            // Failing would lose the link of a finished edition.
        }
    }

    static String encodeIds(List<ContentHash> members) {
        return members.stream()
                .map(hash -> HexFormat.of().toHexDigits(new RecordCipher(hash.toBytes()).getRecordId()))
                .collect(Collectors.joining());
    }

    private synchronized void appendLine(String memberIds, String encryptedLink) throws IOException {
        if (encryptedLink.equals(encryptedLinksByMemberIds.put(memberIds, encryptedLink))) {
            return;
        }
        PrivateFiles.createDirectories(stateDirectory);
        try (FileChannel channel = PrivateFiles.openForWriting(path)) {
            // The line break comes first, so that it also ends a line that a crash has truncated.
            byte[] line = ("\n" + memberIds + " " + encryptedLink).getBytes(UTF_8);
            FileErrors.runWithPath(
                    path,
                    () -> Channels.newOutputStream(channel.position(channel.size()))
                            .write(line));
        }
    }

    private static RecordCipher createCipher(List<ContentHash> members) {
        ByteArrayOutputStream secret = new ByteArrayOutputStream();
        members.forEach(hash -> secret.writeBytes(hash.toBytes()));
        return new RecordCipher(secret.toByteArray());
    }
}
