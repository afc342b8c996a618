package org.zinder.zircon.core.repair;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.StorageAnswer;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSet;

/** Collects the proofs with which this node and a second holder hand off a chunk whose stamp key is retired. */
final class PossessionProofs {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final RepairContext context;
    /** Adjacent keys mostly have the same holders, so this one is asked before all others. */
    private @Nullable NodeId lastHolder;

    PossessionProofs(RepairContext context) {
        this.context = context;
    }

    /**
     * Passes on the chunk with the proofs that it needs, possibly at once. If no second holder answers, it has only this
     * node's proof, since the recipients may know another holder.
     */
    void attachIfNeeded(StampedChunk stored, Consumer<StampedChunk> callback) {
        Cryptography cryptography = context.host().cryptography();
        ChunkKey key = stored.getKey();
        if (!cryptography.verifyRetiredStamp(key, stored.stamp())) {
            callback.accept(stored);
            return;
        }
        Consumer<List<Opaque>> onProofs =
                proofs -> callback.accept(new StampedChunk(stored.chunk(), stored.stamp(), proofs));
        Consumer<Opaque> onProof = proof -> onProofs.accept(List.of(cryptography.signPossession(key), proof));
        Runnable onNoProof = () -> onProofs.accept(List.of(cryptography.signPossession(key)));
        NeighborView view = context.getView();
        NodeSet preferred =
                view.selectNodes(neighbor -> neighbor.getMember().id().equals(lastHolder));
        Poll pollOfOthers = new Poll(view, view.getOtherNodes().without(preferred), key, onProof, onNoProof);
        new Poll(view, preferred, key, onProof, pollOfOthers::start).start();
    }

    /** Asks several nodes at once, and reports the first valid proof or that there is none. */
    private final class Poll {
        private final NeighborView view;
        private final ChunkKey key;
        private final Consumer<Opaque> onProof;
        private final Runnable onFailure;
        private NodeSet awaited;

        Poll(NeighborView view, NodeSet nodes, ChunkKey key, Consumer<Opaque> onProof, Runnable onFailure) {
            this.view = view;
            this.awaited = nodes;
            this.key = key;
            this.onProof = onProof;
            this.onFailure = onFailure;
        }

        void start() {
            if (awaited.isEmpty()) {
                onFailure.run();
            }
            StorageQuery query = new StorageQuery.ProvePossession(key);
            awaited.forEach(
                    index -> context.client().request(view, index, query, TIMEOUT, answer -> onAnswer(index, answer)));
        }

        private void onAnswer(int index, Answer answer) {
            if (!awaited.contains(index)) {
                return;
            }
            awaited = awaited.without(index);
            Member sender = view.getNeighbor(index).getMember();
            if (answer instanceof StorageAnswer.PossessionProof(Opaque proof)
                    && sender.equals(context.host().cryptography().verifyPossession(key, proof))) {
                awaited = NodeSet.EMPTY;
                lastHolder = sender.id();
                onProof.accept(proof);
            } else if (awaited.isEmpty()) {
                onFailure.run();
            }
        }
    }
}
