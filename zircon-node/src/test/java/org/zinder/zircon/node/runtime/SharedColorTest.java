package org.zinder.zircon.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.SetSystemProperty;
import org.zinder.zircon.core.host.StateStore;
import org.zinder.zircon.core.host.StateStore.SavedState;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.model.SavedEvidence;
import org.zinder.zircon.core.model.Seed;
import org.zinder.zircon.core.model.SizeHistory;
import org.zinder.zircon.node.config.Addresses;
import org.zinder.zircon.node.config.ConfigException;
import org.zinder.zircon.node.config.DataDirectory;
import org.zinder.zircon.node.identity.Authority;
import org.zinder.zircon.node.identity.Invite;

class SharedColorTest {
    private static final InetSocketAddress SEED_ADDRESS = Addresses.parseUnresolved("127.0.0.1:9");

    private final Authority authority = Authority.createInMemory(List.of(SEED_ADDRESS), 12);

    @TempDir
    Path directory;

    @Test
    void readerTakesTheColorAndCurrentGuardsOfAConfinedVolunteerOnly() throws IOException {
        SharedColor volunteer = createSharedColor(Role.VOLUNTEER);
        volunteer.recordState(createVolunteerState(1, false));
        assertThat(directory).isEmptyDirectory();
        volunteer.recordState(createVolunteerState(1, true));
        volunteer.recordState(createVolunteerState(2, true));

        SavedState adopted = createSharedColor(Role.READER).adoptColor(null);

        assertThat(adopted.color()).isEqualTo(Color.BLUE);
        assertThat(adopted.guards()).isEqualTo(createGuards(2, Color.BLUE));
    }

    @Test
    void existingDataDirectoryRecordsItsColorWithoutItsGuardsAndAnotherColorIsRefused() throws IOException {
        SavedState green = createReaderState(Color.GREEN);
        assertThat(createSharedColor(Role.READER).adoptColor(green)).isEqualTo(green);

        assertThatThrownBy(() -> createSharedColor(Role.READER).adoptColor(createReaderState(Color.RED)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll(
                        "different colors", "never used at this internet address", "stop every zircon node");
        SavedState adopted = createSharedColor(Role.READER).adoptColor(null);
        assertThat(adopted.color()).isEqualTo(Color.GREEN);
        assertThat(adopted.guards()).isEmpty();
    }

    @Test
    void existingDataDirectoryStartsWithTheConflictOfAnotherReader() throws IOException {
        SavedState green = createReaderState(Color.GREEN);
        assertThat(createSharedColor(Role.READER).adoptColor(green)).isEqualTo(green);
        Seed redSeed = createReaderState(Color.RED).entrySeed();
        createSharedColor(Role.READER)
                .recordState(new SavedState(Color.GREEN, redSeed, List.of(), List.of(), SizeHistory.UNKNOWN, null));

        assertThat(createSharedColor(Role.READER).adoptColor(green).hasColorConflict())
                .isTrue();
    }

    @Test
    void recordFollowsTheColorThatAnsweredTheFirstDial() throws IOException {
        SharedColor reader = createSharedColor(Role.READER);
        assertThat(reader.adoptColor(null)).isNull();
        reader.recordState(createFirstDialState(Color.RED));
        reader.recordState(createReaderState(Color.GREEN));

        assertThat(createSharedColor(Role.READER).adoptColor(null).color()).isEqualTo(Color.GREEN);
    }

    @Test
    void readerStartsWithoutAWritableStateDirectory() throws IOException {
        directory = Files.createFile(directory.resolve("file")).resolve("state");
        SavedState state = createReaderState(Color.RED);

        assertThat(createSharedColor(Role.READER).adoptColor(null)).isNull();
        assertThat(createSharedColor(Role.READER).adoptColor(state)).isEqualTo(state);
    }

    /** A symbolic link to itself is unreadable for root too. */
    @Test
    void newReaderDoesNotSelectAColorWhileTheRecordIsUnreadable() throws IOException {
        directory = Files.createSymbolicLink(directory.resolve("state"), Path.of("state"));

        assertThatThrownBy(() -> createSharedColor(Role.READER).adoptColor(null))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll(directory.toString(), "may hold your color");
    }

    @Test
    void secondReaderWaitsForTheColorThatAnswersTheFirstDial() throws Exception {
        SharedColor first = createSharedColor(Role.READER);
        SharedColor second = createSharedColor(Role.READER);
        assertThat(first.adoptColor(null)).isNull();
        first.recordState(createFirstDialState(Color.RED));
        FutureTask<SavedState> adoption = new FutureTask<>(() -> second.adoptColor(null));
        Thread thread = Thread.ofPlatform().start(adoption);
        while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }

        first.recordState(createReaderState(Color.GREEN));

        assertThat(adoption.get().color()).isEqualTo(Color.GREEN);
    }

    @Test
    void recordFollowsTheFirstDialAlsoIfThatWentToAnotherSeedThanTheSelectedOne() throws IOException {
        SharedColor reader = createSharedColor(Role.READER);
        assertThat(reader.adoptColor(null)).isNull();
        Seed selected =
                new Seed(Addresses.parseUnresolved("127.0.0.1:10"), new Seed.Identity(new NodeId(5, 6), Color.RED));

        reader.recordState(new SavedState(Color.RED, selected, List.of(), List.of(), SizeHistory.UNKNOWN, null));
        reader.recordState(createReaderState(Color.GREEN));

        assertThat(createSharedColor(Role.READER).adoptColor(null).color()).isEqualTo(Color.GREEN);
    }

    @Test
    void runningReaderRestoresADeletedRecord() throws IOException {
        SharedColor running = createSharedColor(Role.READER);
        SavedState green = running.adoptColor(createReaderState(Color.GREEN));
        assertThat(running.checkRecord(green)).isFalse();
        Files.delete(SharedStateFile.resolveFile(directory, authority.mintInvite(Role.READER), ".json"));

        assertThat(running.checkRecord(green)).isFalse();

        assertThat(createSharedColor(Role.READER).adoptColor(null))
                .extracting(SavedState::color)
                .isEqualTo(Color.GREEN);
    }

    @Test
    void runningReadersOfTwoColorsBothStop() throws IOException {
        SharedColor recorded = createSharedColor(Role.READER);
        SavedState green = recorded.adoptColor(createReaderState(Color.GREEN));

        assertThat(createSharedColor(Role.READER).checkRecord(createReaderState(Color.RED)))
                .isTrue();
        assertThat(recorded.checkRecord(green)).isTrue();
    }

    @Test
    void volunteerHasAConflictUnlessItHasTheRecordedColor() throws IOException {
        createSharedColor(Role.VOLUNTEER).recordState(createVolunteerState(1, true));

        for (Invite invite : authority.mintInvites(Role.VOLUNTEER, Color.COUNT)) {
            assertThat(new SharedColor(directory, invite).checkRecord(null))
                    .isEqualTo(invite.getMember().color() != Color.BLUE);
        }
    }

    @Test
    void volunteerOfAnyCertifiedColorHasNoConflictWithTheRecordedSeed() throws IOException {
        SavedState green = createSharedColor(Role.READER).adoptColor(createReaderState(Color.GREEN));

        for (Invite invite : authority.mintInvites(Role.VOLUNTEER, Color.COUNT)) {
            SharedColor volunteer = new SharedColor(directory, invite);
            Seed seed = volunteer.findRecordedSeed();

            assertThat(seed).isEqualTo(green.entrySeed());
            assertThat(volunteer.checkRecord(new SavedState(
                            invite.getMember().color(), seed, List.of(), List.of(), SizeHistory.UNKNOWN, null)))
                    .isFalse();
        }
    }

    @Test
    void colorOfAnUnrecordedDataDirectoryIsImportedForItsOwnNetworkOnly(@TempDir Path path) throws IOException {
        DataDirectory dataDirectory = new DataDirectory(path);
        FileStateStore.writeState(dataDirectory.getStateFile(), createReaderState(Color.GREEN));
        Authority.createInMemory(List.of(SEED_ADDRESS), 12)
                .mintInvite(Role.READER)
                .write(dataDirectory.getInviteFile());
        SharedColor reader = createSharedColor(Role.READER);
        reader.importColor(dataDirectory);
        assertThat(directory).isEmptyDirectory();

        authority.mintInvite(Role.READER).write(dataDirectory.getInviteFile());
        reader.importColor(dataDirectory);

        assertThat(reader.adoptColor(null)).extracting(SavedState::color).isEqualTo(Color.GREEN);
    }

    @Test
    void volunteerImportsTheColorOfAnUnrecordedReader(@TempDir Path path) throws IOException {
        DataDirectory dataDirectory = new DataDirectory(path);
        SavedState green = createReaderState(Color.GREEN);
        FileStateStore.writeState(dataDirectory.getStateFile(), green);
        authority.mintInvite(Role.READER).write(dataDirectory.getInviteFile());
        SharedColor volunteer = createSharedColor(Role.VOLUNTEER);

        volunteer.importColor(dataDirectory);

        assertThat(volunteer.findRecordedSeed()).isEqualTo(green.entrySeed());
    }

    @Test
    void volunteerWithAnEntrySeedRecordsItsCurrentGuardsOfThatColor() throws IOException {
        SharedColor volunteer = createSharedColor(Role.VOLUNTEER);
        List<StateStore.SavedGuard> guards = List.of(
                createGuards(1, Color.BLUE).getFirst(),
                createGuards(2, Color.RED).getFirst());
        for (int guardCount = 0; guardCount <= guards.size(); guardCount++) {
            volunteer.recordState(new SavedState(
                    Color.RED,
                    createReaderState(Color.RED).entrySeed(),
                    guards.subList(0, guardCount),
                    List.of(),
                    SizeHistory.UNKNOWN,
                    null,
                    null,
                    true,
                    SavedEvidence.createInitial(SizeHistory.UNKNOWN)));
        }

        assertThat(createSharedColor(Role.READER).adoptColor(null).guards()).isEqualTo(createGuards(2, Color.RED));
    }

    @Test
    void onlyANewVolunteerIsRefusedWhileTheRecordsVolumeIsNotMounted() throws IOException {
        directory = Files.createSymbolicLink(directory.resolve("state"), Path.of("unmounted"));
        SharedColor volunteer = createSharedColor(Role.VOLUNTEER);

        volunteer.checkVolunteerStart(createVolunteerState(1, true));
        assertThatThrownBy(() -> volunteer.checkVolunteerStart(null))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("may hold your color");
    }

    @Test
    void newVolunteerReadsNothingWhileTheStateHomeIsUnreadable() throws IOException {
        directory = Files.createSymbolicLink(directory.resolve("state"), Path.of("state"))
                .resolve("zircon-reader");
        SharedColor volunteer = createSharedColor(Role.VOLUNTEER);

        volunteer.checkVolunteerStart(createVolunteerState(1, true));
        assertThatThrownBy(() -> volunteer.checkVolunteerStart(null)).hasMessageContaining("may hold your color");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    @SetSystemProperty(key = "user.name", value = "?")
    void unreadableStateHomeIsRefusedWithoutAUserName() throws IOException {
        newVolunteerReadsNothingWhileTheStateHomeIsUnreadable();
    }

    @Test
    void newVolunteerStartsIfItsHomeIsAbsentOrNoDirectory() throws IOException {
        for (Path home : List.of(directory.resolve("absent"), Files.createFile(directory.resolve("file")))) {
            directory = home.resolve(".local/state/zircon-reader");
            SharedColor volunteer = createSharedColor(Role.VOLUNTEER);

            volunteer.checkVolunteerStart(null);
            assertThat(volunteer.checkRecord(null)).isFalse();
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root", disabledReason = "only root can assign an owner")
    void newVolunteerStartsIfItsUnreadableStateHomeBelongsToAnotherAccount() throws IOException {
        SharedColor volunteer = createVolunteerBelowOtherAccount();

        volunteer.checkVolunteerStart(null);
        assertThat(volunteer.checkRecord(null)).isFalse();
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root", disabledReason = "only root can assign an owner")
    @ExpectedToFail(value = "the home of a service account looks the same", withExceptions = AssertionError.class)
    void newVolunteerIsRefusedIfItsUsersHomeHasPassedToAnotherAccount() throws IOException {
        SharedColor volunteer = createVolunteerBelowOtherAccount();

        assertThatThrownBy(() -> volunteer.checkVolunteerStart(null)).isInstanceOf(ConfigException.class);
    }

    /** A symbolic link to itself is unreadable for root too. */
    private SharedColor createVolunteerBelowOtherAccount() throws IOException {
        Path home = Files.createDirectory(directory.resolve("home"));
        Path stateHome = Files.createSymbolicLink(home.resolve("state"), Path.of("state"));
        for (Path path : List.of(home, stateHome)) {
            Files.setAttribute(path, "unix:uid", 1, LinkOption.NOFOLLOW_LINKS);
        }
        directory = stateHome.resolve("zircon-reader");
        return createSharedColor(Role.VOLUNTEER);
    }

    private static SavedState createFirstDialState(Color color) {
        return new SavedState(
                color, createReaderState(color).entrySeed(), List.of(), List.of(), SizeHistory.UNKNOWN, null);
    }

    private SharedColor createSharedColor(Role role) throws IOException {
        return new SharedColor(directory, authority.mintInvite(role));
    }

    private static SavedState createReaderState(Color color) {
        Seed seed = new Seed(SEED_ADDRESS, new Seed.Identity(new NodeId(3, 4), color));
        return new SavedState(color, seed, createGuards(1, color), List.of(), SizeHistory.of(0, 100), null);
    }

    private static SavedState createVolunteerState(long guardLocation, boolean confined) {
        return new SavedState(
                Color.BLUE,
                null,
                createGuards(guardLocation, Color.BLUE),
                List.of(),
                SizeHistory.of(0, 100),
                null,
                null,
                confined,
                SavedEvidence.createInitial(SizeHistory.UNKNOWN));
    }

    private static List<StateStore.SavedGuard> createGuards(long location, Color color) {
        return List.of(new StateStore.SavedGuard(
                new Contact(new NodeId(location, 0), color, Addresses.parse("127.0.0.1:9"), 1, false), 0));
    }
}
