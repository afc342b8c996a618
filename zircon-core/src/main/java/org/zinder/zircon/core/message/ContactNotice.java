package org.zinder.zircon.core.message;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.Opaque;

/**
 * What a ring node gives its neighbors, so that they can name it as a candidate for a guard.
 *
 * @param address the sender's public address
 * @param addressProof null until enough peers have confirmed {@code address}
 * @param guardLoad 0 with up to twice the usual number of clients, and one more for each doubling. An exact count would
 *     show which nodes relay little ({@code deniable}).
 */
public record ContactNotice(
        InetSocketAddress address, @Nullable Opaque addressProof, int guardLoad) implements Message {}
