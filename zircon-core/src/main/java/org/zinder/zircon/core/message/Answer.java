package org.zinder.zircon.core.message;

import java.util.List;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.Opaque;

/** The body of a response. {@link FetchResult.RetryLater} is a valid answer to every query. */
public sealed interface Answer
        permits FetchResult, Answer.ReplicaCount, Answer.Contacts, Answer.TunnelOpened, Answer.Outcome, StorageAnswer {

    /** The number of distinct nodes in a key's neighborhood that confirmed a durable copy. */
    record ReplicaCount(int count) implements Answer {}

    /** The ring neighbors of the answering node. */
    record Contacts(List<Contact> contacts) implements Answer {}

    /** Whether the target of an {@link Operation.OnNode} succeeded. */
    record Outcome(boolean success) implements Answer {}

    record TunnelOpened(Opaque handshakeAnswer) implements Answer {}
}
