/**
 * The reader's and publisher's end: spreads requests over tunnels, hedges slow ones, and confirms a not-found answer or
 * an acknowledgement over two paths of disjoint colors, so that one lying node can cause neither.
 */
@NullMarked
package org.zinder.zircon.core.client;

import org.jspecify.annotations.NullMarked;
