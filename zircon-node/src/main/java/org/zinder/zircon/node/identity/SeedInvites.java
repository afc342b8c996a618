package org.zinder.zircon.node.identity;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.model.Seed;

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
        PrivateFiles.createDirectories(directory);
        List<InetSocketAddress> seeds = authority.getSeeds();
        int colorCount = Math.clamp(seeds.size() / MIN_SEEDS_PER_COLOR, 1, Color.COUNT);
        for (int index = 0; index < seeds.size(); index++) {
            authority.mint(Role.VOLUNTEER, Color.ALL.get(index % colorCount)).write(getFile(seeds.get(index)));
        }
    }

    /** Returns the value of {@link InviteField#SEED_IDENTITIES}. A seed without a file stays unidentified. */
    public byte[] readIdentities() throws IOException {
        List<Seed> seeds = new ArrayList<>();
        for (InetSocketAddress address : authority.getSeeds()) {
            Path file = getFile(address);
            seeds.add(new Seed(address, Files.exists(file) ? readIdentity(file) : null));
        }
        return SeedIdentities.encode(seeds);
    }

    private Seed.Identity readIdentity(Path file) throws IOException {
        Invite invite = Invite.read(file);
        if (invite.getMember().role() == Role.READER || !authority.hasMinted(invite)) {
            throw new InvalidIdentityException(file + ": a seed needs a volunteer or publisher invite of this network");
        }
        return Seed.Identity.of(invite.getMember());
    }
}
