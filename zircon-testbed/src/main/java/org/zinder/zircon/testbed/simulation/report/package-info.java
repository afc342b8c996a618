/** The result of a simulation as records, which are its JSON format, and their rendering as text and as SVG plots. */
@NullMarked
package org.zinder.zircon.testbed.simulation.report;

import org.jspecify.annotations.NullMarked;
