package org.zinder.zircon.node.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.model.Seed;

class SeedInvitesTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"1, 1", "7, 1", "8, 2", "20, 4"})
    void invitesGiveTheSeedsIdentitiesInFewColors(int seedCount, int expectedColorCount) throws IOException {
        Authority authority = createAuthority(seedCount);
        SeedInvites seedInvites = new SeedInvites(authority, directory);
        seedInvites.createFiles();

        List<Seed> seeds = mintSeedList(authority, seedInvites);
        for (Seed seed : seeds) {
            assertThat(seed.identity())
                    .isEqualTo(Seed.Identity.of(
                            Invite.read(seedInvites.getFile(seed.address())).getMember()));
        }
        assertThat(seeds.stream().map(seed -> seed.identity().color()).distinct())
                .hasSize(expectedColorCount);
    }

    @Test
    void existingNetworkIdentifiesTheSeedsWhoseInvitesAreCopiedIn() throws IOException {
        Authority authority = createAuthority(2);
        SeedInvites seedInvites = new SeedInvites(authority, directory);
        Path file = seedInvites.getFile(authority.getSeeds().getLast());
        Files.createDirectories(file.getParent());
        Invite publisher = authority.mintInvite(Role.PUBLISHER);
        publisher.write(file);
        assertThat(mintSeedList(authority, seedInvites))
                .map(Seed::identity)
                .containsExactly(null, Seed.Identity.of(publisher.getMember()));

        for (Invite invalid :
                List.of(authority.mintInvite(Role.READER), createAuthority(1).mintInvite(Role.VOLUNTEER))) {
            invalid.write(file);
            assertThatThrownBy(seedInvites::readIdentities).hasMessageStartingWith(file + ": a seed needs");
        }
    }

    private static List<Seed> mintSeedList(Authority authority, SeedInvites seedInvites) throws IOException {
        return Invite.parse(authority
                        .mintInvite(Role.READER)
                        .withField(InviteField.SEED_IDENTITIES, seedInvites.readIdentities())
                        .toText())
                .getSeedsWithIdentities();
    }

    private static Authority createAuthority(int seedCount) {
        return Authority.createInMemory(
                IntStream.range(0, seedCount)
                        .mapToObj(index -> InetSocketAddress.createUnresolved("::1", 7000 + index))
                        .toList(),
                12);
    }
}
