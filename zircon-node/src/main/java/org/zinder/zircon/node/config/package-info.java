/**
 * A node's settings and its data directory. One process at a time owns a data directory, and only its owner can read
 * it.
 */
@NullMarked
package org.zinder.zircon.node.config;

import org.jspecify.annotations.NullMarked;
