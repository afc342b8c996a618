/**
 * Which chunks a file needs, in which order, and when it is complete. Real nodes and the simulator run the same readers
 * and writers, on the node's thread. A file is not found only on evidence of absence ({@code no-false-not-found}), and
 * saved only when all its chunks are ({@code ack-after-k}).
 */
@NullMarked
package org.zinder.zircon.core.transfer;

import org.jspecify.annotations.NullMarked;
