/**
 * Decides which queued message uses a node's uplink next, and which messages are refused. The real transport and the
 * simulator both run it. No peer gets a larger share of the uplink or of the queues by opening more links or tunnels.
 */
@NullMarked
package org.zinder.zircon.core.egress;

import org.jspecify.annotations.NullMarked;
