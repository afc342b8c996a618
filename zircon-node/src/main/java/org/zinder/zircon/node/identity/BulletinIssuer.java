package org.zinder.zircon.node.identity;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.membership.Bulletin;
import org.zinder.zircon.core.membership.SignedBulletin;
import org.zinder.zircon.core.model.Role;

/**
 * Signs the next bulletin of an authority's directory, and rewrites the invites that it outdates. Running it again
 * completes an interrupted run.
 */
public final class BulletinIssuer {
    private final Path directory;
    private final InviteRegistry registry;

    /**
     * A signed bulletin and its consequences.
     *
     * @param seedInvites the new invite of each seed that needs one
     * @param publisherInvites the rewritten invites, which have the same identities and the current stamp key
     * @param publishersWithoutFile those whose invite lost its stamp key now, and has no file to rewrite
     */
    public record Result(
            SignedBulletin bulletin,
            Map<InetSocketAddress, Path> seedInvites,
            List<Path> publisherInvites,
            List<InviteRegistry.Entry> publishersWithoutFile) {}

    /**
     * The changes from the previous bulletin.
     *
     * @param seeds empty to keep the seeds
     * @param nodeCount null to leave the nodes' size histories alone
     */
    public record Changes(
            List<InviteRegistry.Entry> revocations,
            boolean replacesStampKey,
            List<InetSocketAddress> seeds,
            @Nullable Integer nodeCount) {
        public static Changes ofRevocations(List<InviteRegistry.Entry> revocations) {
            return new Changes(revocations, false, List.of(), null);
        }
    }

    public BulletinIssuer(Path authorityDirectory) {
        this.directory = authorityDirectory;
        this.registry = new InviteRegistry(authorityDirectory);
    }

    /** Changes no file if {@code changes} are invalid. */
    public Result issueBulletin(Changes changes) throws IOException {
        // Refuses a directory without a network before the lock creates a file in it.
        List<InviteRegistry.Entry> entries = registry.listEntries();
        return new AuthorityDirectory(directory).callWithLock(() -> issueWithLock(changes, entries));
    }

    private Result issueWithLock(Changes changes, List<InviteRegistry.Entry> entries) throws IOException {
        Authority previous = Authority.load(directory);
        Bulletin content = applyChanges(previous, changes);
        SeedInvites seedInvites =
                new SeedInvites(changes.seeds().isEmpty() ? previous : previous.withSeeds(changes.seeds()), directory);
        Map<InetSocketAddress, Invite> mintedSeeds = seedInvites.mintMissingInvites(previous.getSeeds(), content);
        SignedBulletin signed = previous.signBulletin(content.withSeeds(seedInvites.listSeeds(mintedSeeds)));
        Authority current = previous.withBulletin(signed);

        // A seed's private key must be on disk before a bulletin names it.
        Map<InetSocketAddress, Path> seedFiles = new LinkedHashMap<>();
        for (Map.Entry<InetSocketAddress, Invite> minted : mintedSeeds.entrySet()) {
            minted.getValue().write(seedInvites.getFile(minted.getKey()));
            seedFiles.put(minted.getKey(), seedInvites.getFile(minted.getKey()));
        }
        BulletinFile.write(directory.resolve(Authority.BULLETIN_FILE_NAME), signed.encoded());
        for (Path file : seedFiles.values()) {
            current.renewInvite(Invite.read(file)).write(file);
        }

        boolean hasNewStampKey =
                !content.stampKeys().equals(previous.getBulletin().stampKeys());
        List<Path> publisherFiles = new ArrayList<>();
        List<InviteRegistry.Entry> publishersWithoutFile = new ArrayList<>();
        for (InviteRegistry.Entry entry : entries) {
            if (entry.role() != Role.PUBLISHER || content.isRevoked(entry.id())) {
                continue;
            }
            Path file = registry.getFile(entry);
            if (Files.exists(file) && renewIfOutdated(file, current)) {
                publisherFiles.add(file);
            } else if (hasNewStampKey) {
                publishersWithoutFile.add(entry);
            }
        }
        return new Result(signed, seedFiles, publisherFiles, publishersWithoutFile);
    }

    /** All publishers share the stamp key, so revoking one of them replaces it. */
    private static Bulletin applyChanges(Authority authority, Changes changes) {
        Bulletin content = authority.getBulletin().createSuccessor();
        boolean replacesStampKey = changes.replacesStampKey();
        for (InviteRegistry.Entry entry : changes.revocations()) {
            replacesStampKey |= entry.role() == Role.PUBLISHER && !content.isRevoked(entry.id());
            content = content.withRevocation(entry.id());
        }
        if (changes.nodeCount() instanceof Integer nodeCount) {
            content = content.withNodeCount(nodeCount);
        }
        return replacesStampKey ? content.withStampKey(authority.getNextStampKey()) : content;
    }

    private static boolean renewIfOutdated(Path file, Authority authority) throws IOException {
        Invite invite = Invite.read(file);
        boolean isOutdated = !authority.hasCurrentStampKey(invite);
        if (isOutdated) {
            authority.renewInvite(invite).write(file);
        }
        return isOutdated;
    }
}
