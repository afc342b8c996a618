package org.zinder.zircon.testbed.simulation;

import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.Message;

/** A message from the call of {@link Link#send} to the receiver's listener. */
final class Delivery extends ProcessEvent {
    final SimulatedLink receivingEnd;
    final Message message;
    final TrafficClass trafficClass;
    final int sizeBytes;

    /** The time that the sender's uplink took for the message. It is 0 if the downlink need not queue it (again). */
    int serializationNanos;

    Delivery(SimulatedLink receivingEnd, Message message, TrafficClass trafficClass, int sizeBytes) {
        this.receivingEnd = receivingEnd;
        this.message = message;
        this.trafficClass = trafficClass;
        this.sizeBytes = sizeBytes;
    }

    @Override
    NodeProcess getProcess() {
        return receivingEnd.process;
    }

    @Override
    void handle() {
        receivingEnd.receive(this);
    }
}
