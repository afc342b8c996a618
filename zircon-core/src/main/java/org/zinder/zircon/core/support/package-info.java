/** Small mechanisms that several protocol packages share: rate limits, timers and event counters. */
@NullMarked
package org.zinder.zircon.core.support;

import org.jspecify.annotations.NullMarked;
