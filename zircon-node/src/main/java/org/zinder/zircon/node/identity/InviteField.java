package org.zinder.zircon.node.identity;

/** The optional fields of an invite. A release keeps and ignores the tags that it does not know. */
public enum InviteField {
    STAMP_KEY(1),
    SEED_IDENTITIES(2);

    private final int tag;

    InviteField(int tag) {
        this.tag = tag;
    }

    int getTag() {
        return tag;
    }
}
