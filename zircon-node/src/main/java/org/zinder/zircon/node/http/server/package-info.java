/**
 * A small HTTP/1.1 server: Netty parses and frames, and handlers block on virtual threads. An idle server owns no
 * thread, bodies stream in bounded memory, and a client's disconnect interrupts its handler.
 */
@NullMarked
package org.zinder.zircon.node.http.server;

import org.jspecify.annotations.NullMarked;
