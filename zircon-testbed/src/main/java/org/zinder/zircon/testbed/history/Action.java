package org.zinder.zircon.testbed.history;

import java.io.IOException;

/** A blocking step of a client or a scenario. */
interface Action {
    void run() throws IOException, InterruptedException;
}
