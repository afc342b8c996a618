/**
 * The end-to-end channel between a reader and an exit, and the publishers' stamps. Nothing that a reader sends depends
 * on its identity, and only the reader can learn which exit answered.
 */
@NullMarked
package org.zinder.zircon.node.crypto;

import org.jspecify.annotations.NullMarked;
