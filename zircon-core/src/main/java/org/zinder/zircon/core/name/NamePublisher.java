package org.zinder.zircon.core.name;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.ChunkSession.Urgency;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.SignedChunk;
import org.zinder.zircon.core.name.NameResult.Failure;
import org.zinder.zircon.core.name.Series.Kind;

/**
 * Publishes the next edition of a name, as a compare-and-set. An attempt first saves a claim whose rank exceeds that of
 * every earlier claim on the edition number, so what a failed attempt left on a few disks can never displace it. Then it
 * reads the editions, writes its own, and reads the claims. Of two overlapping attempts at least one therefore sees the
 * other, and backs off. At most one succeeds with each number, and every later edition builds on that one. Closing
 * the session cancels it.
 */
public final class NamePublisher {
    /** Longer than a publisher needs from its claim to its acknowledgement, on links with 100 ms round trips. */
    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(4);

    private final RandomGenerator random;
    private final Request request;
    private @Nullable NameRecord previous;
    private @Nullable Claim observedClaim;

    private record Claim(long editionNumber, long version) {}

    /** Decides whether the content may follow the name's current edition. */
    public interface Precondition {
        /** {@code currentLink} is null if the name has no edition. */
        boolean acceptsEdition(@Nullable FileLink currentLink);
    }

    /** What to publish. */
    public record Request(NameKey key, FileLink content, Precondition precondition) {
        public Request {
            Edition.requirePermanent(content);
        }
    }

    public NamePublisher(RandomGenerator random, Request request) {
        this.random = random;
        this.request = request;
    }

    /**
     * Calls back once, never inside this call, and with a success only after the edition is saved. After {@link
     * Failure#CONTENDED}, wait for {@link #drawRetryDelay} and call this again.
     */
    public void startAttempt(ChunkSession session, Consumer<NameResult> callback) {
        Attempt attempt = new Attempt(session, callback);
        attempt.resolvePrevious(_ -> attempt.claimNextNumber());
    }

    public Duration drawRetryDelay() {
        return Duration.ofMillis(random.nextLong(MIN_RETRY_DELAY.toMillis(), 3 * MIN_RETRY_DELAY.toMillis()));
    }

    private final class Attempt {
        private final ChunkSession session;
        private final Consumer<NameResult> callback;

        Attempt(ChunkSession session, Consumer<NameResult> callback) {
            this.session = session;
            this.callback = callback;
        }

        /** Updates {@link #previous}, and tells {@code next} whether it has changed. */
        private void resolvePrevious(Consumer<Boolean> next) {
            NameResolver.resolveName(session, Urgency.BULK, request.key().getLink(), previous, result -> {
                if (result instanceof NameResult.Success(NameRecord record)) {
                    boolean hasChanged = !record.equals(previous);
                    previous = record;
                    next.accept(hasChanged);
                } else if (result == Failure.NOT_FOUND) {
                    next.accept(false);
                } else {
                    callback.accept(result);
                }
            });
        }

        private void claimNextNumber() {
            FileLink currentLink = previous == null ? null : previous.edition().link();
            // An earlier attempt may have written the content without learning that it was the only one.
            if (!request.content().equals(currentLink)
                    && !request.precondition().acceptsEdition(currentLink)) {
                callback.accept(Failure.CONFLICT);
                return;
            }
            Edition edition = new Edition(previous == null ? 1 : previous.getNumber() + 1, request.content());
            fetchClaimVersion(edition.number(), version -> {
                // A claim that is new since the last attempt probably belongs to a publisher that is still running.
                Claim claim = new Claim(edition.number(), version);
                if (version != SignedChunk.NO_VERSION && !claim.equals(observedClaim)) {
                    observedClaim = claim;
                    callback.accept(Failure.CONTENDED);
                    return;
                }
                long claimCount = Math.min(SignedChunk.getStep(version) + 1, SignedChunk.STEP_COUNT - 1);
                long rank = (claimCount << Series.RANDOM_RANK_BITS) | random.nextLong(1L << Series.RANDOM_RANK_BITS);
                saveClaim(new NameRecord(edition, rank));
            });
        }

        /**
         * The previous edition is saved again, since its publisher may have failed. Editions thus have no gaps, and evidence
         * that the next one is absent covers all later ones.
         */
        private void saveClaim(NameRecord record) {
            List<Chunk> chunks = new ArrayList<>(List.of(request.key().signRecord(Kind.CLAIMS, record)));
            if (previous != null) {
                chunks.add(request.key().signRecord(Kind.EDITIONS, previous));
            }
            saveChunks(
                    chunks,
                    () -> resolvePrevious(hasChanged -> {
                        if (hasChanged) {
                            callback.accept(Failure.CONTENDED);
                        } else if (previous != null && previous.isLastOfSeries()) {
                            saveChunks(
                                    List.of(request.key().signRecord(Kind.INDEX, previous)), () -> saveEdition(record));
                        } else {
                            saveEdition(record);
                        }
                    }));
        }

        private void saveEdition(NameRecord record) {
            saveChunks(List.of(request.key().signRecord(Kind.EDITIONS, record)), () -> checkClaims(record));
        }

        /** A higher claim on this number may displace the edition, and one on the next may build on a rival of it. */
        private void checkClaims(NameRecord record) {
            fetchClaimVersion(
                    record.getNumber(),
                    version -> fetchClaimVersion(record.getNumber() + 1, nextVersion -> {
                        if (version == Kind.CLAIMS.getVersion(record) && nextVersion == SignedChunk.NO_VERSION) {
                            callback.accept(new NameResult.Success(record));
                        } else {
                            callback.accept(Failure.CONTENDED);
                        }
                    }));
        }

        private void fetchClaimVersion(long editionNumber, LongConsumer next) {
            ChunkKey seriesKey =
                    new NameCipher(request.key().getLink()).getSeriesKey(new Series(Kind.CLAIMS, editionNumber));
            session.fetch(seriesKey, Urgency.BULK, result -> {
                switch (result) {
                    case FetchResult.Found(SignedChunk chunk) -> next.accept(chunk.getVersion());
                    case FetchResult.NotFound _ -> next.accept(SignedChunk.NO_VERSION);
                    default -> callback.accept(Failure.RETRY_LATER);
                }
            });
        }

        private void saveChunks(List<Chunk> chunks, Runnable next) {
            List<InsertResult> outcomes = new ArrayList<>();
            for (Chunk chunk : chunks) {
                session.insert(chunk, outcome -> {
                    outcomes.add(outcome);
                    if (outcomes.size() < chunks.size()) {
                        return;
                    }
                    if (outcomes.contains(InsertResult.NETWORK_FULL)) {
                        callback.accept(Failure.NETWORK_FULL);
                    } else if (outcomes.contains(InsertResult.RETRY_LATER)) {
                        callback.accept(Failure.RETRY_LATER);
                    } else {
                        next.run();
                    }
                });
            }
        }
    }
}
