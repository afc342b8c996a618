package org.zinder.zircon.cli;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.membership.SignedBulletin;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.node.config.Addresses;
import org.zinder.zircon.node.identity.Authority;
import org.zinder.zircon.node.identity.BulletinFile;
import org.zinder.zircon.node.identity.Invite;
import org.zinder.zircon.node.identity.InviteField;
import org.zinder.zircon.node.identity.PrivateFiles;
import org.zinder.zircon.node.identity.SeedInvites;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code zircon network}: the offline work of a network's authority. */
@Command(description = "Create a network and its invites. Works offline.", synopsisSubcommandLabel = "COMMAND")
final class NetworkCommand {
    private static final int ID_PREFIX_LENGTH = 12;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Command(name = "init", description = "Create a network's keys and its seeds' invites in DIR.")
    void initializeNetwork(
            @Parameters(paramLabel = "DIR", description = "The authority's directory.") Path directory,
            @Option(
                            names = "--seed",
                            paramLabel = "HOST:PORT",
                            required = true,
                            split = ",",
                            description = "UDP address of a node that others join through. Repeat for more seeds.")
                    List<String> seeds,
            @Option(
                            names = "--replicas",
                            paramLabel = "K",
                            defaultValue = "12",
                            description = "Copies of each chunk: 4, 8 or 12. Default: ${DEFAULT-VALUE}.")
                    int replicaCount)
            throws IOException {
        List<InetSocketAddress> seedAddresses =
                seeds.stream().map(Addresses::parseUnresolved).toList();
        List<String> hosts =
                seedAddresses.stream().map(InetSocketAddress::getHostString).toList();
        if (hosts.stream().anyMatch(NetUtil::isValidIpV4Address)
                && hosts.stream().anyMatch(NetUtil::isValidIpV6Address)) {
            throw new IllegalArgumentException(
                    "--seed mixes IPv4 and IPv6 addresses, but all nodes of a network must use one address family");
        }
        SeedInvites seedInvites = new SeedInvites(Authority.create(directory, seedAddresses, replicaCount), directory);
        seedInvites.createFiles();
        for (InetSocketAddress seed : seedAddresses) {
            spec.commandLine()
                    .getErr()
                    .printf("Run the seed %s with the invite %s%n", Addresses.format(seed), seedInvites.getFile(seed));
        }
        spec.commandLine()
                .getErr()
                .printf(
                        "Created a network. Keep %s secret and back it up.%n"
                                + "Next: zircon network invite %s --role volunteer --count 16%n",
                        directory.resolve(Authority.KEY_FILE_NAME), directory);
    }

    @Command(name = "bulletin", description = "Sign the network's current revocations and settings.")
    void signBulletin(
            @Parameters(paramLabel = "DIR", description = "The authority's directory.") Path directory,
            @Option(
                            names = "--node-count",
                            paramLabel = "N",
                            description = "The number of volunteers that are online by day, after a permanent loss.")
                    @Nullable
                    Integer nodeCount,
            @Option(
                            names = {"-o", "--output"},
                            paramLabel = "FILE",
                            required = true,
                            description = "The file to write, for 'zircon announce'.")
                    Path outputFile)
            throws IOException {
        SignedBulletin signed = Authority.load(directory)
                .issueBulletin(directory, bulletin -> nodeCount == null ? bulletin : bulletin.withNodeCount(nodeCount));
        BulletinFile.write(outputFile, signed.encoded());
        spec.commandLine()
                .getErr()
                .printf(
                        "Signed bulletin %d. Next, on any node: zircon announce %s%n",
                        signed.content().sequence(), outputFile);
    }

    @Command(name = "invite", description = "Write new invites to DIR/invites and print their paths, one per line.")
    void createInvites(
            @Parameters(paramLabel = "DIR", description = "The authority's directory.") Path directory,
            @Option(
                            names = "--role",
                            paramLabel = "ROLE",
                            required = true,
                            description = "volunteer, publisher or reader. Readers may share one invite; any other"
                                    + " node needs its own.")
                    Role role,
            @Option(
                            names = "--count",
                            paramLabel = "N",
                            defaultValue = "1",
                            description = "Number of invites. Default: ${DEFAULT-VALUE}.")
                    int count)
            throws IOException {
        Authority authority = Authority.load(directory);
        byte[] seedIdentities = new SeedInvites(authority, directory).readIdentities();
        Path inviteDirectory = directory.resolve("invites");
        PrivateFiles.createDirectories(inviteDirectory);
        for (Invite invite : authority.mintInvites(role, count)) {
            String idPrefix = invite.getMember().id().toString().substring(0, ID_PREFIX_LENGTH);
            Path file = inviteDirectory.resolve(role.name().toLowerCase(Locale.ROOT) + "-" + idPrefix + ".invite");
            invite.withField(InviteField.SEED_IDENTITIES, seedIdentities).write(file);
            spec.commandLine().getOut().println(file);
        }
    }
}
