/**
 * An in-memory network of production protocol nodes in simulated time. A run depends on its seed only. During a window
 * an event touches only its own node and the immutable facts of others; everything else happens between windows.
 */
@NullMarked
package org.zinder.zircon.testbed.simulation;

import org.jspecify.annotations.NullMarked;
