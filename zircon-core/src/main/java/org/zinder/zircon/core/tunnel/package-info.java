/**
 * Tunnels separate the nodes that know a reader's address from those that see her keys ({@code unlinkable}). A tunnel
 * runs through a stem of the reader's color and random length, then a middle and an exit of other colors. The reader
 * accepts only an exit that proves another color, and never allows her own color for routing. A node opens its own
 * tunnels exactly as it extends those of others, so no field tells a guard which they are ({@code deniable}).
 */
@NullMarked
package org.zinder.zircon.core.tunnel;

import org.jspecify.annotations.NullMarked;
