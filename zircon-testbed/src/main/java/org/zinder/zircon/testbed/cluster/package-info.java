/**
 * Starts real nodes in background processes and injects faults. {@code cluster.json} is the only shared state: commands
 * replace it atomically under a lock, and each node process polls it and applies the entries that name it. A signal goes
 * only to a process whose command line has the id recorded there.
 */
@NullMarked
package org.zinder.zircon.testbed.cluster;

import org.jspecify.annotations.NullMarked;
