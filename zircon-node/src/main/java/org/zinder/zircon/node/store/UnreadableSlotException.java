package org.zinder.zircon.node.store;

import java.io.IOException;

/** The operating system failed to read a slot. This proves nothing about its record, which may be intact. */
final class UnreadableSlotException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableSlotException(IOException cause) {
        super("cannot read " + StoreLayout.SLOT_FILE_NAME + ": " + cause.getMessage(), cause);
    }
}
