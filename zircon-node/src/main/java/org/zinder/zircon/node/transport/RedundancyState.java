package org.zinder.zircon.node.transport;

/** The forward error correction of one connection. */
final class RedundancyState {
    final ParityPolicy policy = new ParityPolicy(System::nanoTime);
    final ParityGroup sentGroup = new ParityGroup();
    final ParityGroup receivedGroup = new ParityGroup();

    /** Small datagrams are sent twice until the next flush. */
    boolean isDuplicationRequested;

    /** More datagrams of a message are about to follow, so the parity group stays open. */
    boolean hasUnfinishedMessage;
}
