package org.zinder.zircon.core.model;

import org.jspecify.annotations.Nullable;

/**
 * Where scrubbing continues after a restart.
 *
 * @param sampleCursor the location at which the next sample starts
 * @param passArc what a scheduled or running full pass has not read yet, or null if there is no such pass
 */
public record ScrubProgress(long sampleCursor, @Nullable Arc passArc) {}
