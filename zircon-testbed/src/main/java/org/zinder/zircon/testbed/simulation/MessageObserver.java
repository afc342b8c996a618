package org.zinder.zircon.testbed.simulation;

import org.zinder.zircon.core.message.Message;

/**
 * Sees each message just before its receiver does. It runs on the receiver's thread, so with several threads it must be
 * thread-safe. {@link SimulatedCryptography#revealPlaintext} opens the frame of a {@link Message.TunnelFrame}.
 */
public interface MessageObserver {
    void onDelivery(SimulatedNode sender, SimulatedNode receiver, Message message);
}
