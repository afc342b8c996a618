package org.zinder.zircon.node.identity;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.zinder.zircon.core.membership.Bulletin;
import org.zinder.zircon.core.membership.SignedBulletin;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.Role;

/** The offline holder of a network's keys, which mints invites. Safe for concurrent threads and processes. */
public final class Authority {
    public static final String KEY_FILE_NAME = "authority.key";
    public static final String BULLETIN_FILE_NAME = "bulletin";
    public static final int MAX_INVITES_PER_CALL = 100_000;

    private final NetworkParameters parameters;
    private final Network network;
    private final SigningKey signingKey;
    private final SigningKey stampKey;
    private final InviteCounter counter;

    private Authority(
            NetworkParameters parameters,
            Network network,
            SigningKey signingKey,
            SigningKey stampKey,
            InviteCounter counter) {
        this.parameters = parameters;
        this.network = network;
        this.signingKey = signingKey;
        this.stampKey = stampKey;
        this.counter = counter;
    }

    /** Creates a network whose keys exist only in this process. {@code replicaCount} is 4, 8 or 12. */
    public static Authority createInMemory(List<InetSocketAddress> seeds, int replicaCount) {
        return generate(new NetworkParameters(seeds, replicaCount), new AtomicLong()::getAndAdd);
    }

    /** Creates a network in {@code directory}. Throws {@link InvalidIdentityException} if it already holds one. */
    public static Authority create(Path directory, List<InetSocketAddress> seeds, int replicaCount) throws IOException {
        AuthorityDirectory files = new AuthorityDirectory(directory);
        Authority authority = generate(new NetworkParameters(seeds, replicaCount), files);
        files.initialize(Armor.AUTHORITY.encode(authority::writePayload).getBytes(US_ASCII));
        return authority;
    }

    /** Throws {@link InvalidIdentityException} unless {@code directory} holds an intact authority. */
    public static Authority load(Path directory) throws IOException {
        Path keyFile = directory.resolve(KEY_FILE_NAME);
        if (Files.notExists(keyFile)) {
            throw new InvalidIdentityException(
                    directory + " holds no network (" + KEY_FILE_NAME + " is missing); run zircon network init first");
        }
        return Armor.AUTHORITY.read(
                keyFile,
                buffer -> new Authority(
                        NetworkParameters.read(buffer),
                        Network.read(buffer),
                        SigningKey.read(buffer),
                        SigningKey.read(buffer),
                        new AuthorityDirectory(directory)));
    }

    /** Like {@link #mintInvites} for one invite. */
    public Invite mintInvite(Role role) {
        return mintInvites(role, 1).getFirst();
    }

    /**
     * Mints {@code count} invites. Volunteers and publishers take their colors round-robin from one sequence; readers,
     * whose certified color is unused, leave it unchanged.
     *
     * @throws java.io.UncheckedIOException if the sequence cannot be saved
     */
    public List<Invite> mintInvites(Role role, int count) {
        if (count < 1 || count > MAX_INVITES_PER_CALL) {
            throw new InvalidIdentityException(
                    "the invite count must be between 1 and " + MAX_INVITES_PER_CALL + ", got " + count);
        }
        long firstIndex = role == Role.READER ? 0 : counter.reserve(count);
        return LongStream.range(firstIndex, firstIndex + count)
                .parallel()
                .mapToObj(index -> mint(role, Color.ALL.get(Math.floorMod(index, Color.COUNT))))
                .toList();
    }

    /**
     * Signs the successor of the bulletin in {@code directory}, as {@code change} returns it, and keeps it there.
     */
    public SignedBulletin issueBulletin(Path directory, UnaryOperator<Bulletin> change) throws IOException {
        Path file = directory.resolve(BULLETIN_FILE_NAME);
        return new AuthorityDirectory(directory).callWithLock(() -> {
            Bulletin previous = Files.exists(file)
                    ? SignedBulletin.verify(BulletinFile.read(file), network.getAuthorityKey()::verify)
                            .content()
                    : Bulletin.INITIAL;
            SignedBulletin signed = SignedBulletin.sign(change.apply(previous.createSuccessor()), signingKey::sign);
            BulletinFile.write(file, signed.encoded());
            return signed;
        });
    }

    /** The seeds as they were entered, unresolved. */
    public List<InetSocketAddress> getSeeds() {
        return parameters.seeds();
    }

    public int getReplicaCount() {
        return parameters.replicaCount();
    }

    private static Authority generate(NetworkParameters parameters, InviteCounter counter) {
        SigningKey signingKey = SigningKey.generate();
        SigningKey stampKey = SigningKey.generate();
        return new Authority(parameters, Network.create(signingKey, stampKey), signingKey, stampKey, counter);
    }

    boolean hasMinted(Invite invite) {
        return Arrays.equals(
                invite.getCredentials().getNetwork().getAuthorityCertificate(), network.getAuthorityCertificate());
    }

    Invite mint(Role role, Color color) {
        SigningKey memberKey = SigningKey.generate();
        VerifyingKey publicKey = memberKey.getVerifyingKey();
        byte[] certificate = Certificates.issueMember(signingKey, publicKey, role, color);
        Member member = new Member(Certificates.computeId(publicKey), role, color);
        return new Invite(
                parameters,
                new Credentials(network, certificate, member, memberKey, role == Role.PUBLISHER ? stampKey : null));
    }

    private void writePayload(ByteBuffer buffer) {
        parameters.write(buffer);
        network.write(buffer);
        signingKey.write(buffer);
        stampKey.write(buffer);
    }
}
