/**
 * Assembles the protocol core and the adapters into a running node, and reports its status. One event loop owns each
 * node's protocol state. Status, metrics and logs contain no key, link or peer ({@code no-traces}).
 */
@NullMarked
package org.zinder.zircon.node.runtime;

import org.jspecify.annotations.NullMarked;
