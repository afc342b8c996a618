/**
 * Everything that nodes send to each other. Fetch and insert messages carry no node id, address or location, and
 * request ids are local to one link, so no field tells a node where a request started or ended ({@code deniable}).
 */
@NullMarked
package org.zinder.zircon.core.message;

import org.jspecify.annotations.NullMarked;
