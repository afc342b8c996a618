/**
 * Sends a node's requests through its tunnels. One forecast decides which tunnel takes a request, how many are in flight,
 * and when one is sent again. Every request ends by a deadline, with an answer or with retry-later.
 */
@NullMarked
package org.zinder.zircon.core.request;

import org.jspecify.annotations.NullMarked;
