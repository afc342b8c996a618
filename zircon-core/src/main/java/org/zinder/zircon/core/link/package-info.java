/** Turns the host's links into peers: requests with timeouts, the reasons to keep each link, and bounded dialing. */
@NullMarked
package org.zinder.zircon.core.link;

import org.jspecify.annotations.NullMarked;
