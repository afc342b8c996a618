package org.zinder.zircon.core.link;

import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.Answer;

/** Sends the one response to a request. If the queue is full, the requester receives a retry-later answer instead. */
public interface Responder {
    void respond(Answer answer, TrafficClass trafficClass);
}
