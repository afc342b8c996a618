/**
 * The node's position in the overlay: ring links that keep greedy routing correct, routing links that keep it short,
 * and the size test that detects a partition ({@code no-false-not-found}).
 */
@NullMarked
package org.zinder.zircon.core.ring;

import org.jspecify.annotations.NullMarked;
