package org.zinder.zircon.node.identity;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.zinder.zircon.core.model.Member;

/** Everything that one member needs to join a network. The format is in docs/formats/invite.md. */
public final class Invite {
    private final NetworkParameters parameters;
    private final Credentials credentials;

    Invite(NetworkParameters parameters, Credentials credentials) {
        this.parameters = parameters;
        this.credentials = credentials;
    }

    /** Throws {@link InvalidIdentityException} unless {@code text} holds exactly one intact invite. */
    public static Invite parse(String text) {
        return Armor.INVITE.decode(text, Invite::readPayload);
    }

    /** Throws {@link InvalidIdentityException} unless {@code file} holds exactly one intact invite. */
    public static Invite read(Path file) throws IOException {
        return Armor.INVITE.read(file, Invite::readPayload);
    }

    /** Replaces {@code file} atomically and durably. Only its owner can read it. */
    public void write(Path file) throws IOException {
        PrivateFiles.replace(file, toText().getBytes(US_ASCII));
    }

    /** The text form, which contains private keys. */
    public String toText() {
        String role = getMember().role().name().toLowerCase(Locale.ROOT);
        return "Zircon Vault " + role + " invite. It contains a private key.\n"
                + "Save it to a file and run: zircon node --invite FILE\n"
                + Armor.INVITE.encode(this::writePayload);
    }

    public Member getMember() {
        return credentials.getMember();
    }

    public Credentials getCredentials() {
        return credentials;
    }

    /** The seeds as the authority entered them, unresolved. */
    public List<InetSocketAddress> getSeeds() {
        return parameters.seeds();
    }

    public int getReplicaCount() {
        return parameters.replicaCount();
    }

    /** The same identity with other seeds. Seeds are not signed, since every link authenticates its peer. */
    public Invite withSeeds(List<InetSocketAddress> seeds) {
        return new Invite(new NetworkParameters(seeds, getReplicaCount()), credentials);
    }

    private static Invite readPayload(ByteBuffer buffer) {
        NetworkParameters parameters = NetworkParameters.read(buffer);
        Network network = Network.read(buffer);
        byte[] certificate = Fields.readBytes(buffer, Credentials.CERTIFICATE_SIZE_BYTES);
        SigningKey signingKey = SigningKey.read(buffer);
        SigningKey stampKey = buffer.hasRemaining() ? SigningKey.read(buffer) : null;
        return new Invite(parameters, Credentials.validate(network, certificate, signingKey, stampKey));
    }

    private void writePayload(ByteBuffer buffer) {
        parameters.write(buffer);
        credentials.getNetwork().write(buffer);
        buffer.put(credentials.getEncodedCertificate());
        credentials.getSigningKey().write(buffer);
        credentials.getStampSigningKey().ifPresent(stampKey -> stampKey.write(buffer));
    }
}
