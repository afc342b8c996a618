package org.zinder.zircon.core.tunnel;

import java.util.List;
import java.util.function.Consumer;
import org.zinder.zircon.core.model.Contact;

/** A source of random ring nodes. */
public interface Directory {
    /** Calls back with the nodes around a random location, or with an empty list, never inside this call. */
    void sampleContacts(Consumer<List<Contact>> callback);
}
