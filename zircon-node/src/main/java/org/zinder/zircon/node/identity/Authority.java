package org.zinder.zircon.node.identity;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.zinder.zircon.core.membership.Bulletin;
import org.zinder.zircon.core.membership.BulletinSet;
import org.zinder.zircon.core.membership.SignedBulletin;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.model.Seed;
import org.zinder.zircon.node.files.SmallFiles;

/** The offline holder of a network's keys, which mints invites and signs bulletins. Safe for concurrent threads and processes. */
public final class Authority {
    public static final String KEY_FILE_NAME = "authority.key";
    public static final String BULLETIN_FILE_NAME = "bulletin";

    /** A copy of the last bulletin that this directory signed, since the operator overwrites the other with a node's. */
    public static final String SIGNED_BULLETIN_FILE_NAME = "signed-bulletin";

    public static final int MAX_INVITES_PER_CALL = 100_000;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final NetworkParameters parameters;
    private final Network network;
    private final SigningKey signingKey;
    private final SigningKey firstStampKey;
    private final InviteCounter counter;
    private final BulletinSet bulletins;

    private Authority(
            NetworkParameters parameters,
            Network network,
            SigningKey signingKey,
            SigningKey firstStampKey,
            InviteCounter counter,
            BulletinSet bulletins) {
        this.parameters = parameters;
        this.network = network;
        this.signingKey = signingKey;
        this.firstStampKey = firstStampKey;
        this.counter = counter;
        this.bulletins = bulletins;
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
        return load(directory, List.of(BULLETIN_FILE_NAME, SIGNED_BULLETIN_FILE_NAME));
    }

    /** An invite holds one bulletin. Until the authority's own is merged with one that was copied from a node, that is the node's. */
    static Authority loadForMinting(Path directory) throws IOException {
        Authority merged = load(directory);
        return merged.bulletins.hasConflict() ? load(directory, List.of(BULLETIN_FILE_NAME)) : merged;
    }

    /** The seeds of {@code network init}, whatever the bulletins say. */
    static List<InetSocketAddress> readInitialSeeds(Path directory) throws IOException {
        return load(directory, List.of()).getSeeds();
    }

    private static Authority load(Path directory, List<String> bulletinFileNames) throws IOException {
        Authority initial = Armor.AUTHORITY.read(
                new AuthorityDirectory(directory).requireKeyFile(),
                buffer -> new Authority(
                        NetworkParameters.read(buffer),
                        Network.read(buffer),
                        SigningKey.read(buffer),
                        SigningKey.read(buffer),
                        new AuthorityDirectory(directory),
                        BulletinSet.EMPTY));
        BulletinSet merged = BulletinSet.EMPTY;
        for (String fileName : bulletinFileNames) {
            Path file = directory.resolve(fileName);
            if (SmallFiles.isPresent(file)) {
                merged = merged.mergeWith(Armor.BULLETIN.read(
                        file, buffer -> initial.network.verifyBulletins(BulletinFile.readPayload(buffer))));
            }
        }
        return initial.withBulletins(merged);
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
        requireNoConflict();
        long firstIndex = role == Role.READER ? 0 : counter.reserve(count);
        return LongStream.range(firstIndex, firstIndex + count)
                .parallel()
                .mapToObj(index -> mint(role, Color.ALL.get(Math.floorMod(index, Color.COUNT))))
                .toList();
    }

    /** The content of the newest bulletin. */
    public Bulletin getBulletin() {
        return bulletins.getContent();
    }

    public SignedBulletin signBulletin(Bulletin content) {
        return SignedBulletin.sign(content, signingKey::sign);
    }

    /** The authority whose invites carry {@code signed}, its seeds and its stamp key. */
    public Authority withBulletin(SignedBulletin signed) {
        return withBulletins(BulletinSet.of(signed));
    }

    /** Gives {@code content} a random stamp key, which no invite of a lost later state of this authority can hold. */
    public Bulletin replaceStampKey(Bulletin content) {
        long salt = RANDOM.nextLong(1, Long.MAX_VALUE);
        return content.withStampKey(
                Opaque.of(deriveStampKey(salt).getVerifyingKey().encode()), salt);
    }

    /** The current seeds as they were entered, unresolved. */
    public List<InetSocketAddress> getSeeds() {
        return parameters.seeds();
    }

    public int getReplicaCount() {
        return parameters.replicaCount();
    }

    private static Authority generate(NetworkParameters parameters, InviteCounter counter) {
        SigningKey signingKey = SigningKey.generate();
        SigningKey stampKey = SigningKey.generate();
        return new Authority(
                parameters, Network.create(signingKey, stampKey), signingKey, stampKey, counter, BulletinSet.EMPTY);
    }

    Authority withSeeds(List<InetSocketAddress> seeds) {
        return new Authority(
                new NetworkParameters(seeds, getReplicaCount()),
                network,
                signingKey,
                firstStampKey,
                counter,
                bulletins);
    }

    /**
     * Whether diverging bulletins have left no stamp key current, or may each have given it to a publisher that the other
     * revokes. A key without a salt depends only on its index, so both sides can have derived it.
     */
    boolean needsNewStampKey() {
        long replacementCount = bulletins.listBulletins().stream()
                .filter(signed -> !signed.content().stampKeys().isEmpty())
                .count();
        return !bulletins.hasCurrentStampKey()
                || (replacementCount > 1 && getBulletin().stampKeySalt() == 0);
    }

    void requireNoConflict() {
        if (bulletins.hasConflict()) {
            throw new InvalidIdentityException(
                    "the authority has diverging bulletins; run 'zircon network bulletin' to merge them first");
        }
    }

    boolean hasConflict() {
        return bulletins.hasConflict();
    }

    boolean hasDivergingSeeds() {
        return bulletins.hasDivergingSeeds();
    }

    boolean hasAmbiguousSeeds() {
        return bulletins.hasAmbiguousSeeds();
    }

    boolean hasCurrentStampKey(Invite invite) {
        return invite.getCredentials().hasStampKey(network.getCurrentStampKey(getBulletin()));
    }

    /** An invite with the identity, home link and former seeds of {@code outdated}, and the current seeds, bulletin and stamp key. */
    Invite renewInvite(Invite outdated) {
        Credentials credentials = outdated.getCredentials();
        return createInvite(credentials.getEncodedCertificate(), outdated.getMember(), credentials.getSigningKey())
                .withField(
                        InviteField.HOME_LINK,
                        outdated.findField(InviteField.HOME_LINK).orElse(new byte[0]))
                .withFormerSeeds(outdated.getFormerSeeds());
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
        return createInvite(certificate, member, memberKey);
    }

    private Invite createInvite(byte[] certificate, Member member, SigningKey memberKey) {
        SigningKey stampKey = member.role() == Role.PUBLISHER ? getCurrentStampKey() : null;
        Invite invite = new Invite(parameters, new Credentials(network, certificate, member, memberKey, stampKey));
        return bulletins.encode() instanceof Opaque signed && !bulletins.hasConflict()
                ? invite.withField(InviteField.BULLETIN, signed.getBytes())
                : invite;
    }

    private Authority withBulletins(BulletinSet signed) {
        List<InetSocketAddress> seeds = signed.getContent().seeds().stream()
                .map(Seed::address)
                .limit(NetworkParameters.MAX_SEED_COUNT)
                .toList();
        return new Authority(parameters, network, signingKey, firstStampKey, counter, signed)
                .withSeeds(seeds.isEmpty() ? getSeeds() : seeds);
    }

    /** Later keys derive from the authority's key and the bulletin, so a backup of the key file stays complete. */
    private SigningKey getCurrentStampKey() {
        if (getBulletin().stampKeySalt() != 0) {
            return deriveStampKey(getBulletin().stampKeySalt());
        }
        int index = getBulletin().stampKeys().size();
        return index == 0 ? firstStampKey : signingKey.deriveKey("zircon 1 stamp key " + index);
    }

    private SigningKey deriveStampKey(long salt) {
        return signingKey.deriveKey("zircon 2 stamp key " + salt);
    }

    private void writePayload(ByteBuffer buffer) {
        parameters.write(buffer);
        network.write(buffer);
        signingKey.write(buffer);
        firstStampKey.write(buffer);
    }
}
