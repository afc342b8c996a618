/**
 * Records what clients send and receive while real nodes fail, and checks that history against each promise.
 *
 * <p>The package treats a node as a black box: it relies on the documented HTTP API and file formats, and shares no code
 * with the node or its client, so a defect there cannot cancel itself out here. {@code HistoryChecker} does no I/O.
 */
@NullMarked
package org.zinder.zircon.testbed.history;

import org.jspecify.annotations.NullMarked;
