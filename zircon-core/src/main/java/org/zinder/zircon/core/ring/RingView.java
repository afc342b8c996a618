package org.zinder.zircon.core.ring;

import java.util.List;
import org.zinder.zircon.core.link.Peer;

/** What the storage protocols know of the ring. */
public interface RingView {
    /** Ring links go to this many of the nearest nodes of each color on each side. */
    int NEIGHBORS_PER_COLOR_AND_SIDE = 4;

    /** Whether this node has a ring position. A reader or an unreachable volunteer has none and stores nothing. */
    boolean isOnRing();

    /** The linked ring neighbors, in clockwise order from this node. The list is an immutable snapshot. */
    List<Peer> getNeighbors();

    /** Whether the node has joined and knows of no closer ring neighbor than those it is linked to. */
    boolean isSettled();

    /** The estimated number of ring nodes in this node's partition. */
    int getNetworkSize();

    /** The size test. While it fails, the node neither denies a key nor acknowledges an insert. */
    boolean isNetworkIntact();
}
