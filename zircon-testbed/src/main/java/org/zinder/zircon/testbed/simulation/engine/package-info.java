/**
 * A conservative parallel discrete-event engine. Time advances in windows no longer than the shortest delay between two
 * shards, so the shards of one window are independent. The shard count is fixed, so no result depends on the thread
 * count.
 */
@NullMarked
package org.zinder.zircon.testbed.simulation.engine;

import org.jspecify.annotations.NullMarked;
