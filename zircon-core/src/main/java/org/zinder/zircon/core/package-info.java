/** Assembles the protocol packages into one node. Nothing below this package performs I/O or reads a clock. */
@NullMarked
package org.zinder.zircon.core;

import org.jspecify.annotations.NullMarked;
