/**
 * Whole-network experiments: a sampled archive, churn, open-loop load and faults on a simulated network. Scenario code
 * runs between windows, except for the transfers, which run on their reader's thread and touch only their own record.
 */
@NullMarked
package org.zinder.zircon.testbed.simulation.scenario;

import org.jspecify.annotations.NullMarked;
