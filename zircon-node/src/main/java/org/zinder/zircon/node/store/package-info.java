/**
 * The node's durable chunks: a file of fixed-size, self-verifying records, and a SQLite index that can be rebuilt from
 * it. A write is acknowledged only after its record and then its index entry are fsynced. Nothing here records a time,
 * a read or a peer.
 */
@NullMarked
package org.zinder.zircon.node.store;

import org.jspecify.annotations.NullMarked;
