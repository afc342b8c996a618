package org.zinder.zircon.node.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinder.zircon.core.host.StateStore;
import org.zinder.zircon.core.host.StateStore.SavedState;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.model.SavedEvidence;
import org.zinder.zircon.core.model.Seed;
import org.zinder.zircon.core.model.SizeHistory;
import org.zinder.zircon.node.config.ConfigException;
import org.zinder.zircon.node.config.DataDirectory;
import org.zinder.zircon.node.identity.Invite;

/**
 * Gives all of a user's readers of one network the same color, because they have one address ({@code unlinkable}). The
 * {@link SharedStateFile} is the record of that color, also for nodes that have a data directory.
 */
final class SharedColor implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SharedColor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** A reader can change her color only during her first dial and the check of that seed's address, which end sooner. */
    private static final Duration FIRST_DIAL_TIMEOUT = Duration.ofSeconds(15);

    private final Path directory;
    private final Invite invite;
    private final Path file;
    private @Nullable SharedStateFile lockedFile;
    private boolean selectingColor;
    private long selectionStartNanos;
    private boolean hasSeenRecord;

    SharedColor(Path directory, Invite invite) {
        this.directory = directory;
        this.invite = invite;
        this.file = SharedStateFile.resolveFile(directory, invite, ".json");
    }

    /**
     * Returns the state with which a reader starts, given the {@code ownState} of her data directory. If no reader has
     * selected a color yet, the shared file stays locked until she has joined, or for {@link #FIRST_DIAL_TIMEOUT}.
     */
    synchronized @Nullable SavedState adoptColor(@Nullable SavedState ownState) throws IOException {
        if (ownState == null || !ownState.isColorCommitted()) {
            requireReadableRecord();
        }
        if (readCommittedState() instanceof SavedState shared && shared.hasColorConflict()) {
            return shared;
        }
        if (ownState != null && ownState.isColorCommitted()) {
            if (readCommittedState() instanceof SavedState shared && shared.color() != ownState.color()) {
                throw new ConfigException("the data directory's state.json and " + file
                        + " have different colors, so the"
                        + " guards of one could see what you read with the other. Delete the one that you have never used at"
                        + " this internet address. If you have used both here: " + StatusReport.COLOR_RESET_ADVICE);
            }
            recordState(ownState);
            return ownState;
        }
        try {
            lockFile();
        } catch (FileSystemException exception) {
            if (readCommittedState() == null) {
                logWriteFailure(exception);
            }
        }
        SavedState shared = readState();
        if (shared != null && shared.isColorCommitted()) {
            close();
            return shared;
        }
        selectingColor = true;
        selectionStartNanos = System.nanoTime();
        return shared != null && shared.pendingSeed() != null ? shared : ownState;
    }

    /**
     * Refuses a volunteer without a color in {@code ownState} if this account may have a record that is unreadable.
     */
    void checkVolunteerStart(@Nullable SavedState ownState) throws IOException {
        if ((ownState == null || !ownState.isColorCommitted()) && mayHaveRecord()) {
            requireReadableRecord();
        }
    }

    /** The home of a service account may be another account's directory or no directory, which must not stop a volunteer. */
    private boolean mayHaveRecord() throws IOException {
        if (Files.exists(directory, LinkOption.NOFOLLOW_LINKS)) {
            return true;
        }
        for (Path path = directory.toAbsolutePath(); path.getParent() instanceof Path parent; path = parent) {
            if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
                return (Files.isDirectory(path) || !Files.exists(path))
                        && (isOwnedByUser(path) || isOwnedByUser(parent));
            }
        }
        return false;
    }

    private static boolean isOwnedByUser(Path path) throws IOException {
        UserPrincipal owner = Files.getOwner(path, LinkOption.NOFOLLOW_LINKS);
        // For a UID without a passwd entry, as in a container, user.name is "?".
        Path processDirectory = Path.of("/proc/self");
        return owner.getName().equals(System.getProperty("user.name"))
                || (Files.exists(processDirectory) && owner.equals(Files.getOwner(processDirectory)));
    }

    /** A node that took an unreadable record for an absent one could select a second color. */
    private void requireReadableRecord() throws IOException {
        try {
            var _ = FileStateStore.readStateIfPresent(file);
        } catch (FileSystemException exception) {
            throw new ConfigException(
                    "cannot read " + file
                            + ", which may hold your color; make it and its directories readable for this user."
                            + " Only if you have never read at this internet address, set $XDG_STATE_HOME to another directory instead",
                    exception);
        }
    }

    /** Returns a node of the recorded color, or null without a readable record. */
    synchronized @Nullable Seed findRecordedSeed() {
        try {
            if (readCommittedState() instanceof SavedState shared && !shared.hasColorConflict()) {
                return shared.entrySeed() != null || shared.guards().isEmpty()
                        ? shared.entrySeed()
                        : createGuardSeed(shared);
            }
        } catch (IOException | ConfigException exception) {
            LOG.debug("Cannot read {}: {}", file, exception.toString());
        }
        return null;
    }

    /** Records the color of a reader of this network in {@code dataDirectory}, if none is recorded. Release 0.2.0 recorded none. */
    synchronized void importColor(DataDirectory dataDirectory) {
        try {
            if (!Files.exists(file) && Files.exists(dataDirectory.getStateFile())) {
                Invite other = Invite.read(dataDirectory.getInviteFile());
                if (other.getMember().role() == Role.READER
                        && SharedStateFile.resolveFile(directory, other, ".json")
                                .equals(file)) {
                    try (SharedColor reader = new SharedColor(directory, other)) {
                        reader.recordState(FileStateStore.readState(dataDirectory.getStateFile()));
                    }
                }
            }
        } catch (IOException | IllegalArgumentException exception) {
            LOG.warn("Cannot read the color in {}: {}", dataDirectory.path(), exception.toString());
        }
    }

    /**
     * Records the color or the color conflict of a reader or confined volunteer. A failure does not stop the node, whose
     * account may have no writable home directory.
     */
    synchronized void recordState(SavedState state) {
        if (invite.getMember().role() != Role.READER && !state.confined()) {
            return;
        }
        try {
            if (createUpdate(state) != null) {
                lockFile();
                if (createUpdate(state) instanceof SavedState update) {
                    FileStateStore.writeState(file, update);
                }
            } else if (readCommittedState() instanceof SavedState shared && !shared.hasColorConflict()) {
                // A short command can end before its next check.
                var _ = checkForOtherColor(shared, state);
            }
        } catch (IOException | ConfigException exception) {
            logWriteFailure(exception);
        }
        if (!selectingColor || hasJoined(state) || state.hasColorConflict()) {
            close();
        }
    }

    /** Passes the result of {@link #checkRecord} to {@code conflictListener}, on {@code loop}, until that stops. */
    void watchForConflict(
            NodeLoop loop, Executor diskExecutor, FileStateStore stateStore, Consumer<Boolean> conflictListener) {
        loop.schedule(
                POLL_INTERVAL,
                () -> diskExecutor.execute(() -> {
                    boolean hasConflict = checkRecord(stateStore.getWrittenState());
                    loop.execute(() -> {
                        conflictListener.accept(hasConflict);
                        watchForConflict(loop, diskExecutor, stateStore, conflictListener);
                    });
                }));
    }

    /**
     * Returns whether another color than that of this running node has the user's address. Restores a deleted record, because
     * the node goes on sending datagrams to its color.
     */
    synchronized boolean checkRecord(@Nullable SavedState ownState) {
        if (selectingColor
                && ownState != null
                && ownState.isColorCommitted()
                && System.nanoTime() - selectionStartNanos > FIRST_DIAL_TIMEOUT.toNanos()) {
            close();
        }
        SavedState shared;
        try {
            shared = readCommittedState();
        } catch (IOException | ConfigException exception) {
            LOG.debug("Cannot read {}: {}", file, exception.toString());
            return false;
        }
        if (shared == null && hasSeenRecord && ownState != null && !ownState.hasColorConflict()) {
            recordState(ownState);
        }
        boolean hasConflict = shared != null && (shared.hasColorConflict() || checkForOtherColor(shared, ownState));
        hasSeenRecord = shared != null && !hasConflict;
        return hasConflict;
    }

    /** Two colors of readers are recorded as a conflict. A volunteer of another color only stops its own tunnels. */
    private boolean checkForOtherColor(SavedState shared, @Nullable SavedState ownState) {
        if (invite.getMember().role() != Role.READER) {
            return (ownState != null && ownState.entrySeed() instanceof Seed entrySeed)
                    ? !entrySeed.hasColor(shared.color())
                    : shared.color() != invite.getMember().color();
        }
        if (ownState == null || ownState.guards().isEmpty() || ownState.color() == shared.color()) {
            return false;
        }
        Seed conflicting = createGuardSeed(ownState);
        recordState(new SavedState(shared.color(), conflicting, List.of(), List.of(), SizeHistory.UNKNOWN, null));
        return true;
    }

    private static Seed createGuardSeed(SavedState state) {
        Contact guard = state.guards().stream()
                .map(StateStore.SavedGuard::contact)
                .min(Comparator.comparing(Contact::needsHolePunch))
                .orElseThrow();
        return new Seed(guard.address(), new Seed.Identity(guard.id(), state.color()));
    }

    /** Releases the lock. */
    @Override
    public synchronized void close() {
        selectingColor = false;
        try (var _ = lockedFile) {
            lockedFile = null;
        } catch (IOException exception) {
            logWriteFailure(exception);
        }
    }

    private static boolean hasJoined(SavedState state) {
        return !state.guards().isEmpty() || !state.knownPeers().isEmpty();
    }

    /**
     * Returns null if the file needs no change. A reader's guards stay in her data directory, which may be encrypted. A
     * volunteer may have a color without a running seed, so other readers join through its guards.
     */
    private @Nullable SavedState createUpdate(SavedState state) throws IOException {
        boolean required = readCommittedState() instanceof SavedState shared
                ? !shared.hasColorConflict() && isSuperseded(shared, state)
                : state.entrySeed() != null
                        || state.pendingSeed() != null
                        || !state.guards().isEmpty();
        List<StateStore.SavedGuard> guards =
                state.confined() || state.entrySeed() == null ? listActiveGuards(state) : List.of();
        return required
                ? new SavedState(
                        state.color(),
                        state.entrySeed(),
                        guards,
                        List.of(),
                        SizeHistory.UNKNOWN,
                        null,
                        state.pendingSeed(),
                        false,
                        SavedEvidence.createInitial(SizeHistory.UNKNOWN))
                : null;
    }

    private boolean isSuperseded(SavedState shared, SavedState state) {
        if (state.hasColorConflict()) {
            return true;
        }
        if (selectingColor) {
            // A member of another color than the listed one has answered the reader's first dial.
            return state.entrySeed() != null && shared.color() != state.color();
        }
        // A volunteer keeps its guards current until a command uses the file, which adds a size history.
        return state.confined()
                && (state.entrySeed() == null || state.entrySeed().equals(shared.entrySeed()))
                && shared.color() == state.color()
                && shared.sizeHistory().equals(SizeHistory.UNKNOWN)
                && !listActiveGuards(state).isEmpty()
                && !shared.guards().equals(listActiveGuards(state));
    }

    /** Omits the sample that a volunteer keeps for its other color. */
    private static List<StateStore.SavedGuard> listActiveGuards(SavedState state) {
        return state.guards().stream()
                .filter(guard -> guard.contact().color() == state.color())
                .toList();
    }

    private @Nullable SavedState readCommittedState() throws IOException {
        return readState() instanceof SavedState state && state.isColorCommitted() ? state : null;
    }

    private @Nullable SavedState readState() throws IOException {
        return Files.exists(file) ? FileStateStore.readState(file) : null;
    }

    private void lockFile() throws IOException {
        if (lockedFile == null) {
            lockedFile = new SharedStateFile(directory, invite);
        }
        lockedFile.acquireLock();
    }

    private void logWriteFailure(Exception exception) {
        LOG.warn(
                "Cannot record this node's color in {}, so another reader of this user may select another: {}",
                file,
                exception.toString());
    }
}
