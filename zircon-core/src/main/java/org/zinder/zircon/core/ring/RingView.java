package org.zinder.zircon.core.ring;

import java.util.List;
import java.util.function.Consumer;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.RosterPhase;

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

    /** Whether the node is in the main part of the network. Otherwise it neither denies a key nor acknowledges an insert. */
    boolean isNetworkIntact();

    /** False if so many members cannot save their state that they could have a quorum of their own after a restart. */
    boolean isQuorumDurable();

    /** Whether this node's saves fail or block. */
    boolean isStateUnsaved();

    RosterPhase getRosterPhase();

    /** How often this process has learned that the network went on without this node. */
    int getAbsenceCount();

    /**
     * Calls back, possibly inside this call, with whether the node is still in the main part of the network. It asks its
     * roster if the caller has met a silent node, or if it has lost a member since it last asked.
     */
    void confirmQuorum(boolean hasSilentNode, Consumer<Boolean> callback);

    /** The nodes that should be ring neighbors, and that others reach but this node does not. */
    List<Member> listUnreachableNodes();

    /** As {@link #listUnreachableNodes}, and the neighbors that have gone missing too recently to tell. */
    List<Member> listPossiblyUnreachableNodes();
}
