package org.zinder.zircon.node.identity;

/** What a host could build from a leaked admission secret, which no {@link Invite} accepts. */
public final class ForgedCredentials {
    private ForgedCredentials() {}

    /** Passes admission and trusts the network of {@code member}, but presents the certificate of {@code foreigner}. */
    public static Credentials combineCredentials(Credentials member, Credentials foreigner) {
        return new Credentials(
                member.getNetwork(),
                foreigner.getEncodedCertificate(),
                foreigner.getMember(),
                foreigner.getSigningKey(),
                null);
    }

    /** Presents the certificate of {@code member}, without its private key. */
    public static Credentials copyCertificate(Credentials member, Credentials thief) {
        return new Credentials(
                member.getNetwork(), member.getEncodedCertificate(), member.getMember(), thief.getSigningKey(), null);
    }
}
