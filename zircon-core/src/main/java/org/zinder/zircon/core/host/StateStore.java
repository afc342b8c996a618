package org.zinder.zircon.core.host;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.SizeHistory;

/** Keeps the little that a node remembers across restarts, apart from chunks. */
public interface StateStore {
    /** The last saved state, or null on the first start. */
    @Nullable
    SavedState load();

    /** Replaces the state atomically, without blocking the caller. A crash may lose the latest calls. */
    void save(SavedState state);

    /**
     * State that belongs to no request.
     *
     * @param color the node's color, which a reader draws at random on its first start
     * @param knownPeers nodes to join through when every seed is down
     * @param bulletin the newest signed bulletin, if the node has received one
     */
    record SavedState(
            Color color,
            List<Contact> guards,
            List<Contact> knownPeers,
            SizeHistory sizeHistory,
            @Nullable Opaque bulletin) {}
}
