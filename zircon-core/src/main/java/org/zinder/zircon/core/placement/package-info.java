/**
 * Links each node to the others in the neighborhoods of its keys, and decides which of them should hold a key. Inserts,
 * fetches and repair all use these rules, so they agree on the replica set ({@code ack-after-k}, {@code durable}).
 */
@NullMarked
package org.zinder.zircon.core.placement;

import org.jspecify.annotations.NullMarked;
