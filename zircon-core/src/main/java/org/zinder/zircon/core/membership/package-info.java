/**
 * The authority's signed bulletin, through which an operator changes a running network. Each node keeps the newest one
 * and passes it on. A forged or replayed bulletin changes nothing.
 */
@NullMarked
package org.zinder.zircon.core.membership;

import org.jspecify.annotations.NullMarked;
