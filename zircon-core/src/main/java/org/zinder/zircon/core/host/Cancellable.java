package org.zinder.zircon.core.host;

/** A pending timer or request. Cancelling after completion has no effect. */
public interface Cancellable {
    void cancel();
}
