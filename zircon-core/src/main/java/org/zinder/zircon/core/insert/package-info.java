/** Admits inserts at their coordinator, and stores each on its replica set ({@code ack-after-k}). */
@NullMarked
package org.zinder.zircon.core.insert;

import org.jspecify.annotations.NullMarked;
