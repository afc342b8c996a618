package org.zinder.zircon.node.identity;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.zinder.zircon.core.membership.Bulletin;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.model.Seed;
import org.zinder.zircon.core.model.TrustPolicy;
import org.zinder.zircon.node.files.SmallFiles;

/** The seeds' own invites in an authority's directory. Other invites take the seeds' colors from them. */
public final class SeedInvites {
    /** A new reader dials the seeds of one color only, so each color in use gets at least this many. */
    private static final int MIN_SEEDS_PER_COLOR = 4;

    private static final int MAX_HOST_LENGTH_IN_FILE_NAME = 200;

    private final Authority authority;
    private final Path directory;

    public SeedInvites(Authority authority, Path authorityDirectory) {
        this.authority = authority;
        this.directory = authorityDirectory.resolve("seeds");
    }

    public Path getFile(InetSocketAddress seed) {
        String host = seed.getHostString().replaceAll("[^A-Za-z0-9.-]", "_");
        return directory.resolve(host.substring(0, Math.min(host.length(), MAX_HOST_LENGTH_IN_FILE_NAME)) + "_"
                + seed.getPort() + ".invite");
    }

    /** Writes a volunteer invite for each seed. */
    public void createFiles() throws IOException {
        for (Map.Entry<InetSocketAddress, Invite> minted :
                mintMissingInvites(List.of(), Bulletin.INITIAL).entrySet()) {
            minted.getValue().write(getFile(minted.getKey()));
        }
    }

    /** Returns the value of {@link InviteField#SEED_IDENTITIES}. A seed without a file stays unidentified. */
    public byte[] readIdentities() throws IOException {
        return SeedIdentities.encode(listSeeds(Map.of()));
    }

    /**
     * Mints, but does not write, an invite for each seed whose own is revoked, and for each without a file that is not
     * among {@code runningSeeds}. It gets the color that has the fewest seeds.
     */
    Map<InetSocketAddress, Invite> mintMissingInvites(List<InetSocketAddress> runningSeeds, TrustPolicy policy)
            throws IOException {
        PrivateFiles.createDirectories(directory);
        List<Color> usedColors = new ArrayList<>();
        List<InetSocketAddress> addresses = new ArrayList<>();
        for (Seed seed : listSeeds(Map.of())) {
            if (seed.identity() instanceof Seed.Identity(NodeId id, Color color) && !policy.isRevoked(id)) {
                usedColors.add(color);
            } else if (seed.identity() != null || !runningSeeds.contains(seed.address())) {
                addresses.add(seed.address());
            }
        }
        int colorCount = Math.clamp(authority.getSeeds().size() / MIN_SEEDS_PER_COLOR, 1, Color.COUNT);
        Map<InetSocketAddress, Invite> minted = new LinkedHashMap<>();
        for (InetSocketAddress address : addresses) {
            Color color = Collections.min(
                    Color.ALL.subList(0, colorCount),
                    Comparator.comparingInt(candidate -> Collections.frequency(usedColors, candidate)));
            usedColors.add(color);
            minted.put(address, authority.mint(Role.VOLUNTEER, color));
        }
        return minted;
    }

    /** The authority's seeds, identified by {@code minted} or else by their files. */
    List<Seed> listSeeds(Map<InetSocketAddress, Invite> minted) throws IOException {
        List<Seed> seeds = new ArrayList<>();
        for (InetSocketAddress address : authority.getSeeds()) {
            Path file = getFile(address);
            if (minted.get(address) instanceof Invite invite) {
                seeds.add(new Seed(address, Seed.Identity.of(invite.getMember())));
            } else {
                seeds.add(new Seed(address, SmallFiles.isPresent(file) ? readIdentity(file) : null));
            }
        }
        return seeds;
    }

    private Seed.Identity readIdentity(Path file) throws IOException {
        Invite invite = Invite.read(file);
        if (invite.getMember().role() == Role.READER || !authority.hasMinted(invite)) {
            throw new InvalidIdentityException(file + ": a seed needs a volunteer or publisher invite of this network");
        }
        return Seed.Identity.of(invite.getMember());
    }
}
