/**
 * What the host supplies to a node: time, randomness, links, cryptography and storage. The real node and the simulator
 * implement these interfaces. Every method is called, and every callback runs, on the one thread that owns the node,
 * and no callback runs inside the call that registered it.
 */
@NullMarked
package org.zinder.zircon.core.host;

import org.jspecify.annotations.NullMarked;
