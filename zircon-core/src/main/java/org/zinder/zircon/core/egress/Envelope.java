package org.zinder.zircon.core.egress;

import org.zinder.zircon.core.message.Message;

/** A queued message, with whatever its transport needs to send it. */
public interface Envelope {
    Message message();

    /** The size of the encoded message. */
    int sizeBytes();
}
