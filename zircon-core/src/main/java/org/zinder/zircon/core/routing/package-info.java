/**
 * Greedy routing by key. A request moves only to strictly closer nodes of its allowed colors, so it cannot loop and
 * never reaches the reader's color ({@code unlinkable}). Replies retrace the path and are verified at every hop ({@code
 * verified-bytes}). Every failure on the way is retry-later ({@code no-false-not-found}).
 */
@NullMarked
package org.zinder.zircon.core.routing;

import org.jspecify.annotations.NullMarked;
