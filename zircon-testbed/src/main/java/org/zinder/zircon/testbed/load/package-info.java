/**
 * The load that both {@code zircon bench} and {@code zircon simulate} generate: the kinds of request, their rates, the
 * churn, and the rules by which latencies are summarized. Figures of the two are comparable because they share these.
 */
@NullMarked
package org.zinder.zircon.testbed.load;

import org.jspecify.annotations.NullMarked;
