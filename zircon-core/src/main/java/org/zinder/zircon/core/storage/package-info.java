/** Connects placement, fetches, inserts and repair, and answers the queries of neighbors from the local store. */
@NullMarked
package org.zinder.zircon.core.storage;

import org.jspecify.annotations.NullMarked;
