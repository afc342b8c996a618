package org.zinder.zircon.core.name;

import java.util.OptionalLong;

/**
 * An attempt to publish {@code record}.
 *
 * @param previousRank the rank of the edition that the attempt builds on; empty for a first edition, and in a claim of
 *     release 0.2.0
 */
record Claim(NameRecord record, OptionalLong previousRank) {}
