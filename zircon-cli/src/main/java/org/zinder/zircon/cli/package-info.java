/**
 * The {@code zircon} command. Results go to stdout. A failure prints one line to stderr and returns an {@code ExitCode}.
 */
@NullMarked
package org.zinder.zircon.cli;

import org.jspecify.annotations.NullMarked;
