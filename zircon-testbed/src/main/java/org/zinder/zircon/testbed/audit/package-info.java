/**
 * Measures what a member or a seized node can learn, on simulated networks and local clusters. Each experiment is
 * repeated with a protection removed, to show that it can succeed. Those positive controls wrap the host, so the core
 * has no switch for them.
 */
@NullMarked
package org.zinder.zircon.testbed.audit;

import org.jspecify.annotations.NullMarked;
