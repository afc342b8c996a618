package org.zinder.zircon.core.wire;

/** A tag or an enum value that a later version may have assigned. The enclosing message is ignored or declined. */
final class UnknownVariantException extends MalformedMessageException {
    /** No version assigns this tag. It encodes the placeholders of unknown variants. */
    static final int RESERVED_TAG = 0;

    private static final long serialVersionUID = 1;

    UnknownVariantException(String typeName, int tag) {
        super("unknown " + typeName + " tag " + tag);
    }
}
