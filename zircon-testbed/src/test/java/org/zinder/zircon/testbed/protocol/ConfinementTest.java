package org.zinder.zircon.testbed.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.testbed.simulation.SimulatedCryptography.signBulletin;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinder.zircon.core.NodeStatus;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.NodeSettings;
import org.zinder.zircon.core.host.StateStore;
import org.zinder.zircon.core.host.Transport;
import org.zinder.zircon.core.membership.Bulletin;
import org.zinder.zircon.core.message.ContactNotice;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.PeerStatus;
import org.zinder.zircon.core.message.Query;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.model.Seed;
import org.zinder.zircon.core.model.SizeHistory;
import org.zinder.zircon.testbed.audit.HostTap;
import org.zinder.zircon.testbed.audit.Interceptor;
import org.zinder.zircon.testbed.impairment.NatKind;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.simulation.PartitionDirection;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** Nodes without a ring position contact their own color only. Node indexes modulo 4 are colors. */
class ConfinementTest {
    private static final Duration JOIN_TIME = Duration.ofSeconds(40);

    private final SimulatedNetwork network = Networks.startNetwork(1, NetworkProfile.REFERENCE, 80);
    private final Set<SimulatedNode> contacted = new HashSet<>();

    @AfterEach
    void closeNetwork() {
        network.close();
    }

    @Test
    void readerTakesTheColorOfTheOnlySeedThatAnswersAndReturnsWithoutASeed() {
        getNodes(0, 1, 3).forEach(SimulatedNode::crash);
        network.runFor(JOIN_TIME);
        SimulatedNode reader = createReader();
        restartAndJoin(reader);
        assertThat(contacted)
                .hasSizeBetween(6, 7)
                .allMatch(node -> node.getMember().color() == Color.BLUE);

        contacted.clear();
        restartAndJoin(reader);
        assertThat(contacted)
                .map(SimulatedNode::getAddress)
                .hasSize(6)
                .hasSameElementsAs(
                        reader.listSavedGuards().stream().map(Contact::address).toList());
    }

    @Test
    void seedNamesOnlyHalfOfTheGuards() {
        SimulatedNode reader = network.createNode(Role.READER);
        reader.setSeeds(getNodes(0));
        List<SimulatedNode> firstHops = new ArrayList<>();
        network.setObserver((sender, receiver, message) -> {
            if (sender.equals(reader) && message instanceof Message.Request(var _, Query.Route _)) {
                firstHops.add(receiver);
            }
        });
        restartAndJoin(reader);

        assertThat(firstHops.subList(3, firstHops.size()))
                .hasSize(3)
                .map(SimulatedNode::getAddress)
                .isSubsetOf(
                        reader.listSavedGuards().stream().map(Contact::address).toList());
    }

    @Test
    void readerKeepsTheColorOfASilentIdentifiedSeedAcrossRestarts() {
        SimulatedNode reader = createReader();
        reader.setIdentifiedSeeds(getNodes(0, 1, 2, 3));
        getNodes(0, 1, 2, 3).forEach(SimulatedNode::pause);
        reader.start();
        network.runFor(Duration.ofSeconds(1));
        int selectedIndex = Networks.getStatus(reader).color().getIndex();
        getNodes(0, 1, 2, 3).forEach(SimulatedNode::resume);
        getNodes(selectedIndex).forEach(SimulatedNode::crash);
        for (int count = 0; count < 5; count++) {
            reader.restart();
            network.runFor(Duration.ofSeconds(12));
        }
        assertThat(contacted).isEmpty();

        reader.setIdentifiedSeeds(getNodes(0, 1, 2, 3, 4, 5, 6, 7));
        restartAndJoin(reader);
        assertThat(contacted).allMatch(node -> node.getMember().color().getIndex() == selectedIndex);
    }

    @Test
    void newReaderDialsNoSeedBeforeItsColorIsDurable() {
        Map<Runnable, Color> savedColorByCallback = new LinkedHashMap<>();
        StateStore slowStore = new StateStore() {
            @Override
            public SavedState load() {
                return null;
            }

            @Override
            public void save(SavedState state, Runnable onDurable) {
                savedColorByCallback.put(onDurable, state.entrySeed().identity().color());
            }
        };
        SimulatedNode reader = createReader();
        reader.setIdentifiedSeeds(getNodes(2));
        reader.setHostWrapper(host -> new Host(
                host.scheduler(), host.random(), host.transport(), host.cryptography(), host.chunkStore(), slowStore));
        reader.start();
        network.runFor(JOIN_TIME);
        assertThat(Networks.getStatus(reader).counters()).containsEntry("dials", 0L);
        assertThat(savedColorByCallback.values()).containsOnly(Color.BLUE);

        List.copyOf(savedColorByCallback.keySet()).forEach(Runnable::run);
        network.runFor(JOIN_TIME);
        assertThat(Networks.getStatus(reader).ready()).isTrue();
    }

    @Test
    void addedSeedOfAnotherColorThanASilentSeedStopsTheReader() {
        SimulatedNode reader = startReaderWithSilentSeed();
        setAddedSeed(5);
        reader.restart();
        network.runFor(JOIN_TIME);
        assertStoppedWithColor(reader, Color.RED);

        network.setSettingsOperator(settings -> settings);
        reader.setIdentifiedSeeds(getNodes(4));
        reader.restart();
        network.runFor(JOIN_TIME);
        assertStoppedWithColor(reader, Color.RED);
    }

    @Test
    void addedSeedOfAnotherColorStopsTheReaderAlsoAtAnUnsignedAddress() {
        SimulatedNode reader = startReaderWithSilentSeed();
        setAddedSeed(6);
        reader.setHostWrapper(host -> ForwardedDials.wrapHost(
                host,
                network.getNodes().get(6).getAddress(),
                network.getNodes().get(5).getAddress()));
        reader.restart();
        network.runFor(JOIN_TIME);

        assertStoppedWithColor(reader, Color.RED);
    }

    @Test
    void addedSeedOfTheColorOfASilentSeedAdmitsTheReader() {
        SimulatedNode reader = startReaderWithSilentSeed();
        setAddedSeed(4);
        restartAndJoin(reader);

        assertThat(contacted).allMatch(node -> node.getMember().color() == Color.RED);
    }

    @Test
    void addedSeedKeepsTheColorThatTheInviteGivesIt() {
        SimulatedNode reader = createReader();
        reader.setIdentifiedSeeds(getNodes(0, 1, 2, 3));
        getNodes(1).forEach(SimulatedNode::crash);
        for (int addedIndex : List.of(1, 2)) {
            setAddedSeed(addedIndex);
            reader.restart();
            network.runFor(JOIN_TIME);
        }

        assertThat(contacted).isEmpty();
        assertThat(Networks.getStatus(reader).color().getIndex()).isOne();
    }

    @Test
    void bulletinThatReplacesASilentSeedDoesNotChangeTheColor() {
        SimulatedNode reader = startReaderWithSilentSeed();
        Bulletin bulletin = Bulletin.INITIAL;
        for (SimulatedNode seed : getNodes(5, 4)) {
            bulletin = bulletin.createSuccessor()
                    .withSeeds(List.of(new Seed(seed.getAddress(), Seed.Identity.of(seed.getMember()))));
            reader.getProtocolNode().offerBulletin(signBulletin(bulletin));
            network.runFor(Duration.ofMinutes(2));
        }

        assertThat(Networks.getStatus(reader).ready()).isTrue();
        assertThat(contacted).allMatch(node -> node.getMember().color() == Color.RED);
    }

    @Test
    void readerWhoCrashesRightAfterAnAddedSeedHasAnsweredRejoinsThroughIt() {
        SimulatedNode reader = createReader();
        reader.setIdentifiedSeeds(getNodes(0));
        setAddedSeed(5);
        reader.start();
        reader.getProtocolNode().offerBulletin(signBulletin(Bulletin.INITIAL.createSuccessor()));
        for (int step = 0; step < 1000 && Networks.getStatus(reader).color() != Color.GREEN; step++) {
            network.runFor(Duration.ofMillis(10));
        }
        assertThat(reader.getStateStore().load().entrySeed()).isNotNull();
        reader.crash();
        network.setSettingsOperator(settings -> settings);

        restartAndJoin(reader);
    }

    /** She may have changed her address, as the error advises. */
    @Test
    void readerWithAColorConflictDialsNoSavedGuard() {
        SimulatedNode reader = createReader();
        restartAndJoin(reader);

        reader.restart();
        reader.getProtocolNode().setSharedColorConflict(true);
        network.runFor(JOIN_TIME);

        assertThat(Networks.getStatus(reader).counters()).containsEntry("dials", 0L);
    }

    @Test
    void seedThatForwardsTheDialToAnotherColorDoesNotChangeTheColor() {
        SimulatedNode reader = createReader();
        reader.setIdentifiedSeeds(getNodes(0));
        reader.setHostWrapper(host -> ForwardedDials.wrapHost(
                host,
                network.getNodes().get(0).getAddress(),
                network.getNodes().get(5).getAddress()));
        reader.start();
        network.runFor(JOIN_TIME);
        assertThat(contacted).hasSameElementsAs(getNodes(5));

        reader.setIdentifiedSeeds(getNodes(0, 4));
        restartAndJoin(reader);
        assertThat(Networks.getStatus(reader).color()).isEqualTo(Color.RED);
    }

    /** The operator has not run the seeds with their own invites. */
    @Test
    void wrongSeedColorsInTheInviteLeadToNoSecondColor() {
        List<Seed> seeds = getNodes(0, 1, 2, 3).stream()
                .map(node -> new Seed(node.getAddress(), new Seed.Identity(new NodeId(node.getIndex(), 0), Color.RED)))
                .toList();
        network.setSettingsOperator(settings -> new NodeSettings(settings.self(), seeds, settings.replicaCount()));
        List<ChunkKey> keys = Networks.saveChunks(network, network.getNodes().getFirst(), 50);
        for (int count = 0; count < 8; count++) {
            SimulatedNode reader = createReader();
            restartAndJoin(reader);
            network.partition(List.of(reader), PartitionDirection.BOTH);
            network.runFor(JOIN_TIME);
            network.heal();
            restartAndJoin(reader);
            assertThat(keys).allMatch(key -> network.fetch(reader, key) instanceof FetchResult.Found);
        }
        assertThat(network.drainStatistics().getLinkedFetchCount()).isZero();
    }

    @Test
    void seedThatCompletesAHandshakeAndClosesTheLinkDecidesTheColor() {
        Set<Integer> dialedSeedIndexes = new HashSet<>();
        for (SimulatedNode seed : getNodes(0, 1, 2, 3)) {
            seed.crash();
            seed.startHost().transport().listen(link -> {
                if (link.getRemoteMember().role() == Role.READER) {
                    dialedSeedIndexes.add(seed.getIndex());
                }
                link.close();
            });
        }
        network.addNode(Role.READER);
        network.runFor(JOIN_TIME);

        assertThat(dialedSeedIndexes).hasSize(1);
    }

    @Test
    void secondAddedSeedDoesNotReplaceTheColorOfOneThatClosedItsLink() {
        List<SimulatedNode> readers = new ArrayList<>();
        Set<SimulatedNode> exposedReaders = new HashSet<>();
        SimulatedNode closingSeed = network.getNodes().get(4);
        closingSeed.crash();
        closingSeed.startHost().transport().listen(link -> {
            readers.stream()
                    .filter(reader -> reader.getAddress().equals(link.getRemoteAddress()))
                    .forEach(exposedReaders::add);
            link.close();
        });
        network.setSettingsOperator(settings -> settings.withAddedSeeds(
                getNodes(5, 4).stream().map(SimulatedNode::getAddress).toList()));
        // With its entry seed revoked, a reader's next dial can go to the other added seed.
        Bulletin revocation = Bulletin.INITIAL
                .createSuccessor()
                .withRevocation(closingSeed.getMember().id());
        for (int count = 0; count < 16; count++) {
            readers.add(network.addNode(Role.READER));
            readers.getLast().getProtocolNode().offerBulletin(signBulletin(revocation));
        }
        network.runFor(JOIN_TIME);

        assertThat(exposedReaders).isNotEmpty().allSatisfy(reader -> assertStoppedWithColor(reader, Color.RED));
    }

    @Test
    void memberOfAnotherColorAtAGuardsAddressGetsNoLink() {
        SimulatedNode reader = createReader();
        reader.setIdentifiedSeeds(getNodes(0));
        restartAndJoin(reader);
        InetSocketAddress guardAddress = reader.listSavedGuards().getFirst().address();
        reader.setHostWrapper(host -> ForwardedDials.wrapHost(
                host, guardAddress, network.getNodes().get(5).getAddress()));

        restartAndJoin(reader);

        assertThat(contacted).allMatch(node -> node.getMember().color() == Color.RED);
    }

    @Test
    void shortCommandKeepsTheNextOneFromDialingADepartedGuard() {
        SimulatedNode reader = createReader();
        InetSocketAddress departedAddress = joinAndRemoveGuard(reader);
        reader.start();
        for (int step = 0; step < 1000 && Networks.getStatus(reader).links().guard() == 0; step++) {
            network.runFor(Duration.ofMillis(10));
        }
        reader.stop();

        assertThat(listDialsOfRestart(reader)).isNotEmpty().doesNotContain(departedAddress);
    }

    @Test
    @ExpectedToFail(
            value = "a reader learns only by dialing a saved guard that another member may have its address",
            withExceptions = AssertionError.class)
    void departedGuardsAddressGetsNoDatagram() {
        SimulatedNode reader = createReader();
        InetSocketAddress departedAddress = joinAndRemoveGuard(reader);

        assertThat(listDialsOfRestart(reader)).doesNotContain(departedAddress);
    }

    /** Leaves {@code reader} stopped, and returns the address of a saved guard that has crashed since. */
    private InetSocketAddress joinAndRemoveGuard(SimulatedNode reader) {
        reader.setIdentifiedSeeds(getNodes(0));
        restartAndJoin(reader);
        reader.stop();
        SimulatedNode guard = network.getNodes().stream()
                .skip(1)
                .filter(node -> reader.listSavedGuards().stream()
                        .anyMatch(saved -> saved.address().equals(node.getAddress())))
                .findFirst()
                .orElseThrow();
        guard.crash();
        network.runFor(Duration.ofMinutes(2));
        return guard.getAddress();
    }

    private List<Object> listDialsOfRestart(SimulatedNode reader) {
        List<Object> dialedAddresses = new ArrayList<>();
        reader.setHostWrapper(host -> ForwardedDials.replaceTransport(host, (_, method, arguments) -> {
            if (method.getName().equals("dial")) {
                dialedAddresses.add(arguments[0]);
            }
            return method.invoke(host.transport(), arguments);
        }));
        restartAndJoin(reader);
        return dialedAddresses;
    }

    @Test
    void memberOfAnotherColorAtASeedsAddressGetsNoLinkAndDoesNotStopTheReader() {
        SimulatedNode reader = startReaderWithSilentSeed();
        Seed replaced =
                new Seed(network.getNodes().get(5).getAddress(), new Seed.Identity(new NodeId(1, 2), Color.RED));
        network.setSettingsOperator(
                settings -> new NodeSettings(settings.self(), List.of(replaced), settings.replicaCount()));
        reader.restart();
        network.runFor(JOIN_TIME);

        network.setSettingsOperator(settings -> settings);
        reader.setIdentifiedSeeds(getNodes(4));
        restartAndJoin(reader);

        assertThat(contacted).allMatch(node -> node.getMember().color() == Color.RED);
    }

    @Test
    void addedSeedOfAnInterruptedDialDecidesTheColorAtTheNextStart() {
        SimulatedNode reader = createReader();
        reader.setIdentifiedSeeds(getNodes(0));
        setAddedSeed(5);
        reader.start();
        network.runFor(Duration.ofMillis(10));
        assertThat(Networks.getStatus(reader).counters()).containsEntry("dials", 1L);
        reader.crash();

        network.setSettingsOperator(settings -> settings);
        restartAndJoin(reader);

        assertThat(contacted).allMatch(node -> node.getMember().color() == Color.GREEN);
    }

    @Test
    void oneTimeoutDoesNotMakeAReaderLeaveTheSeedOfAnInterruptedDial() {
        SimulatedNode reader = createReader();
        reader.setIdentifiedSeeds(getNodes(0));
        setAddedSeed(5);
        reader.start();
        network.runFor(Duration.ofMillis(10));
        reader.crash();
        network.setSettingsOperator(settings -> settings);

        getNodes(5).forEach(SimulatedNode::pause);
        reader.start();
        network.runFor(Transport.DIAL_TIMEOUT.plusSeconds(1));
        getNodes(5).forEach(SimulatedNode::resume);
        network.runFor(JOIN_TIME);

        assertThat(Networks.getStatus(reader).tunnelCount()).isPositive();
        assertThat(Networks.getStatus(reader).color()).isEqualTo(Color.GREEN);
    }

    @Test
    void addedSeedThatWasSilentDecidesTheColorIfItAnswersAtTheNextStart() {
        SimulatedNode reader = createReader();
        reader.setIdentifiedSeeds(getNodes(0));
        setAddedSeed(5);
        getNodes(5).forEach(SimulatedNode::pause);
        reader.start();
        network.runFor(Transport.DIAL_TIMEOUT.plusMillis(100));
        assertThat(Networks.getStatus(reader).counters()).containsEntry("dial_failures", 1L);
        reader.stop();
        getNodes(5).forEach(SimulatedNode::resume);

        network.setSettingsOperator(settings -> settings);
        restartAndJoin(reader);

        assertThat(contacted).allMatch(node -> node.getMember().color() == Color.GREEN);
    }

    @Test
    @ExpectedToFail(
            value = "a reader cannot learn the color of a seed that stays silent",
            withExceptions = AssertionError.class)
    void silentSeedOfUnknownColorSeesNoKeys() {
        SimulatedNode reader = createReader();
        reader.setIdentifiedSeeds(getNodes(0));
        setAddedSeed(5);
        getNodes(5).forEach(SimulatedNode::pause);
        reader.start();
        network.runFor(JOIN_TIME);

        network.setSettingsOperator(settings -> settings);
        reader.restart();
        network.runFor(JOIN_TIME);

        NodeStatus status = Networks.getStatus(reader);
        assertThat(status.tunnelCount() == 0 || status.color() == Color.GREEN).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "a new reader knows no node of her color but the seeds",
            withExceptions = AssertionError.class)
    void newReaderJoinsWhileTheSeedsOfHerColorAreDown() {
        SimulatedNode reader = startReaderWithSilentSeed();
        reader.setIdentifiedSeeds(getNodes(0, 1, 2, 3));

        restartAndJoin(reader);
    }

    @Test
    void readerAnswersNoDial() {
        SimulatedNode reader = createReader();
        restartAndJoin(reader);
        for (int count = 0; count < Color.COUNT; count++) {
            Host host = network.createNode(Role.VOLUNTEER).startHost();
            assertThat(network.<Link>runRequest(callback -> host.transport().dial(reader.getAddress(), callback)))
                    .isNull();
        }
    }

    @Test
    void holePunchesOfAReaderAndTestsOfAnUnreachableVolunteerStayInTheirColor() {
        List<SimulatedNode> guards = Stream.generate(() -> startVolunteer(NatKind.PORT_RESTRICTED))
                .limit(12)
                .toList();
        network.runFor(JOIN_TIME);
        SimulatedNode reader = network.createNode(Role.READER);
        reader.getStateStore()
                .save(new StateStore.SavedState(
                        Color.RED,
                        null,
                        Stream.concat(guards.stream(), getNodes(0).stream())
                                .map(guard -> new StateStore.SavedGuard(guard.getContact(), 0))
                                .toList(),
                        List.of(),
                        SizeHistory.UNKNOWN,
                        null));
        reader.start();
        SimulatedNode volunteer = startVolunteer(NatKind.SYMMETRIC);
        Set<Color> punchColors = new HashSet<>();
        Set<Color> testColors = new HashSet<>();
        network.setObserver((_, receiver, message) -> {
            if (message instanceof Message.Request(var _, Query.Route route)) {
                if (route.operation() instanceof Operation.PunchHole punch
                        && punch.dialerAddress().equals(reader.getAddress())) {
                    punchColors.add(receiver.getMember().color());
                } else if (route.operation() instanceof Operation.DialBack test
                        && test.subject().id().equals(volunteer.getMember().id())) {
                    testColors.add(receiver.getMember().color());
                }
            }
        });
        network.runFor(Duration.ofMinutes(20));

        assertThat(reader.getLinkedNodes()).contains(guards.get(0), guards.get(4), guards.get(8));
        assertThat(punchColors).containsExactly(Color.RED);
        assertThat(testColors).containsExactly(volunteer.getMember().color());
        assertThat(volunteer.getLinkedNodes()).hasSize(6);
    }

    @Test
    void seedThatLiesAboutAJoinersAddressDoesNotGetItSigned() {
        SimulatedNode seed = network.getNodes().getFirst();
        seed.setHostWrapper(host -> HostTap.wrapHost(host, new Interceptor() {
            @Override
            public Message onSend(Link link, Message message) {
                return message instanceof PeerStatus status
                        ? new PeerStatus(
                                status.incarnation(),
                                status.interest(),
                                status.reachability(),
                                seed.getAddress(),
                                status.uplinkBytesPerSecond(),
                                status.networkSize(),
                                status.sizeHistory(),
                                status.bulletinSequence())
                        : message;
            }
        }));
        restartAndJoin(seed);
        SimulatedNode joiner = network.createNode(Role.VOLUNTEER);
        joiner.setSeeds(List.of(seed));
        Set<InetSocketAddress> signedAddresses = new HashSet<>();
        network.setObserver((sender, _, message) -> {
            if (sender.equals(joiner) && message instanceof ContactNotice notice && notice.addressProof() != null) {
                signedAddresses.add(notice.address());
            }
        });
        joiner.start();
        network.runUntilReady(Networks.JOIN_TIMEOUT);

        assertThat(signedAddresses).containsExactly(joiner.getAddress());
    }

    private SimulatedNode startReaderWithSilentSeed() {
        SimulatedNode reader = createReader();
        reader.setIdentifiedSeeds(getNodes(0));
        getNodes(0).forEach(SimulatedNode::crash);
        reader.start();
        network.runFor(JOIN_TIME);
        return reader;
    }

    private void setAddedSeed(int index) {
        network.setSettingsOperator(settings ->
                settings.withAddedSeeds(List.of(network.getNodes().get(index).getAddress())));
    }

    private static void assertStoppedWithColor(SimulatedNode reader, Color expectedColor) {
        NodeStatus status = Networks.getStatus(reader);
        assertThat(status.color()).isEqualTo(expectedColor);
        assertThat(status.tunnelCount()).isZero();
        assertThat(status.colorConflict()).isTrue();
    }

    private SimulatedNode startVolunteer(NatKind natKind) {
        SimulatedNode node = network.createNode(
                Role.VOLUNTEER, network.getNodes().getFirst().getConditions().withNat(natKind));
        node.start();
        return node;
    }

    private SimulatedNode createReader() {
        SimulatedNode reader = network.createNode(Role.READER);
        network.setObserver((sender, receiver, _) -> {
            if (sender.equals(reader)) {
                contacted.add(receiver);
            }
        });
        return reader;
    }

    private void restartAndJoin(SimulatedNode node) {
        node.restart();
        network.runFor(JOIN_TIME);
        assertThat(Networks.getStatus(node).ready()).isTrue();
    }

    private List<SimulatedNode> getNodes(int... indexes) {
        return IntStream.of(indexes).mapToObj(network.getNodes()::get).toList();
    }
}
