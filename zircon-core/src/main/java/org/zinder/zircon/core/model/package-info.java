/** Immutable values that every other package shares: keys, chunks, identities, colors and ring arithmetic. */
@NullMarked
package org.zinder.zircon.core.model;

import org.jspecify.annotations.NullMarked;
