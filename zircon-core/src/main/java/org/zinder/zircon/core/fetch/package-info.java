/** Finds a chunk in its neighborhood, or the evidence that it was never saved ({@code no-false-not-found}). */
@NullMarked
package org.zinder.zircon.core.fetch;

import org.jspecify.annotations.NullMarked;
