package org.zinder.zircon.node.identity;

/** The optional fields of an invite. A release keeps and ignores the tags that it does not know. */
public enum InviteField {
    STAMP_KEY(1),
    SEED_IDENTITIES(2),
    /** The signed bulletin that was the newest when the authority wrote the invite. */
    BULLETIN(3),
    HOME_LINK(4),
    /** The seeds that a new seed's bulletin removed. */
    FORMER_SEEDS(5);

    private final int tag;

    InviteField(int tag) {
        this.tag = tag;
    }

    int getTag() {
        return tag;
    }
}
