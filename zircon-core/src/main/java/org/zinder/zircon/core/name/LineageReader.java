package org.zinder.zircon.core.name;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.ChunkSession.Urgency;
import org.zinder.zircon.core.file.MalformedContentException;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.SignedChunk;
import org.zinder.zircon.core.name.NameResult.Failure;
import org.zinder.zircon.core.name.Series.Kind;

/** Reads the editions that a record descends from. The claim of each edition holds the rank of its predecessor. */
final class LineageReader implements Cancellable {
    /** Each edition takes one fetch. A longer lineage is cut at this count. */
    static final int MAX_EDITION_COUNT = 64;

    private final ChunkSession session;
    private final NameCipher cipher;
    private final Predicate<List<NameRecord>> isSufficient;
    private final Consumer<List<NameRecord>> onLineage;
    private final Consumer<Failure> onFailure;
    private final List<NameRecord> lineage = new ArrayList<>();
    private Cancellable pendingFetch = () -> {};

    /**
     * {@code onLineage} gets consecutive editions, the newest first. They end where {@code isSufficient} accepts them, at
     * edition 1, or where the predecessor is unknown.
     */
    LineageReader(
            ChunkSession session,
            NameCipher cipher,
            Predicate<List<NameRecord>> isSufficient,
            Consumer<List<NameRecord>> onLineage,
            Consumer<Failure> onFailure) {
        this.session = session;
        this.cipher = cipher;
        this.isSufficient = isSufficient;
        this.onLineage = onLineage;
        this.onFailure = onFailure;
    }

    /** Calls back once, never inside this call. */
    void readFrom(NameRecord newest) {
        lineage.add(newest);
        fetchClaim(newest.getNumber(), newest.rank());
    }

    @Override
    public void cancel() {
        pendingFetch.cancel();
    }

    private void fetchClaim(long number, long rank) {
        Series series = new Series(Kind.CLAIMS, number);
        long version = Kind.CLAIMS.getVersion(number, rank);
        pendingFetch =
                session.fetch(SignedChunk.getMemberKey(cipher.getSeriesKey(series), version), Urgency.BULK, result -> {
                    switch (result) {
                        case FetchResult.Found(SignedChunk chunk) -> addClaim(series, chunk);
                        case FetchResult.NotFound _ -> onLineage.accept(lineage);
                        default -> onFailure.accept(Failure.RETRY_LATER);
                    }
                });
    }

    private void addClaim(Series series, SignedChunk chunk) {
        Claim claim;
        try {
            claim = cipher.decryptClaim(series, chunk);
        } catch (MalformedContentException _) {
            onFailure.accept(Failure.MALFORMED);
            return;
        }
        long number = claim.record().getNumber();
        if (number < lineage.getLast().getNumber()) {
            lineage.add(claim.record());
        }
        if (number == 1
                || claim.previousRank().isEmpty()
                || lineage.size() == MAX_EDITION_COUNT
                || isSufficient.test(lineage)) {
            onLineage.accept(lineage);
        } else {
            fetchClaim(number - 1, claim.previousRank().getAsLong());
        }
    }
}
