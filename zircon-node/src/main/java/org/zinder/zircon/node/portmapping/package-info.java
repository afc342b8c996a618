/**
 * Asks the home router to forward the node's UDP port. No class of this package or of its UPnP library is loaded unless
 * {@code port-mapping} is set.
 */
@NullMarked
package org.zinder.zircon.node.portmapping;

import org.jspecify.annotations.NullMarked;
