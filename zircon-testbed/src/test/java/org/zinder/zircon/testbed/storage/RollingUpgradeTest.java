package org.zinder.zircon.testbed.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.StateStore.SavedState;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.QuorumNotice;
import org.zinder.zircon.core.message.StorageAnswer;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.RosterPhase;
import org.zinder.zircon.core.model.SavedEvidence;
import org.zinder.zircon.core.wire.Hello;
import org.zinder.zircon.testbed.audit.HostTap;
import org.zinder.zircon.testbed.audit.Interceptor;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** The quorum and custody in a network whose nodes are upgraded from 0.2.0. */
class RollingUpgradeTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(100);

    private final Archive archive = new Archive(1, 20, SimulatedNetwork::useSingleShard);
    private final List<SimulatedNode> nodes = archive.network.getNodes();
    private final Set<Member> upgradedMembers = new HashSet<>();

    /** Removes what 0.2.0 lacks from each link that has such a node at one end. */
    private final class ReleaseFilter implements Interceptor {
        private final Member self;

        ReleaseFilter(Member self) {
            this.self = self;
        }

        private boolean isUpgraded(Link link) {
            return upgradedMembers.contains(self) && upgradedMembers.contains(link.getRemoteMember());
        }

        @Override
        public Hello getNegotiatedProtocol(Link link, Hello negotiated) {
            return isUpgraded(link) ? negotiated : new Hello(2, 2, 0);
        }

        @Override
        public void onReceive(Link link, Message message, Link.Listener protocol) {
            if (isUpgraded(link)
                    || !(message instanceof QuorumNotice
                            || message instanceof Message.Response(int _, StorageAnswer.Custody _))) {
                protocol.onMessage(message);
            }
        }
    }

    @BeforeEach
    void startEarlierRelease() {
        nodes.forEach(node -> node.setHostWrapper(host -> HostTap.wrapHost(host, new ReleaseFilter(node.getMember()))));
        restartWithoutEvidence(nodes);
        archive.network.runFor(SETTLE_TIME);
    }

    @AfterEach
    void closeArchive() {
        archive.close();
    }

    /** Without known peers, the nodes hear from the seeds first. */
    private void restartWithoutEvidence(List<SimulatedNode> restarted) {
        for (SimulatedNode node : restarted) {
            node.stop();
            SavedState state = Objects.requireNonNull(node.getStateStore().load());
            node.getStateStore()
                    .save(new SavedState(
                            state.color(),
                            state.entrySeed(),
                            state.guards(),
                            List.of(),
                            state.sizeHistory(),
                            state.bulletin()));
        }
        for (SimulatedNode node : restarted) {
            node.start();
            archive.network.runFor(Duration.ofSeconds(1));
        }
    }

    /** An upgraded node is in this phase only if it happens to hear from two established nodes before it founds. */
    private void restartAsJoining(List<SimulatedNode> restarted) {
        for (SimulatedNode node : restarted) {
            node.stop();
            SavedState state = Objects.requireNonNull(node.getStateStore().load());
            SavedEvidence evidence = new SavedEvidence(
                    new SavedEvidence.Roster(RosterPhase.JOINING, 0, List.of(), List.of(), true),
                    state.evidence().custody());
            node.getStateStore()
                    .save(new SavedState(
                            state.color(),
                            state.entrySeed(),
                            state.guards(),
                            List.of(),
                            state.sizeHistory(),
                            state.bulletin(),
                            null,
                            false,
                            evidence));
        }
        restarted.forEach(SimulatedNode::start);
        archive.network.runFor(Duration.ofSeconds(10));
    }

    private void upgradeNodes(List<SimulatedNode> upgraded, Duration pause) {
        upgraded.forEach(node -> upgradedMembers.add(node.getMember()));
        restartWithoutEvidence(upgraded);
        archive.network.runFor(pause);
    }

    private void assertOrdinaryWorkSucceeds() {
        archive.network.runFor(SETTLE_TIME);
        assertThat(archive.network.getRunningNodes())
                .allMatch(node -> node.getProtocolNode().getStatus().ready())
                .allMatch(archive::insertChunk)
                .allMatch(node -> FetchResult.NOT_FOUND.equals(
                        archive.network.fetch(node, archive.createChunk().getKey())));
    }

    @Test
    void upgradeContinuesAfterHalfOfTheFirstUpgradedNodesLeave() {
        upgradeNodes(nodes.subList(0, 4), SETTLE_TIME);
        nodes.subList(2, 4).forEach(SimulatedNode::stop);
        nodes.subList(4, 20).forEach(node -> upgradeNodes(List.of(node), Duration.ofSeconds(5)));

        assertOrdinaryWorkSucceeds();
    }

    @Test
    void mostNodesCanFollowTheSeedsAtOnce() {
        upgradeNodes(nodes.subList(0, 4), SETTLE_TIME);
        upgradeNodes(nodes.subList(4, 20), Duration.ZERO);

        assertOrdinaryWorkSucceeds();
    }

    @Test
    void mostNodesCanFollowTheSeedsWhileThoseRestart() {
        upgradeNodes(nodes.subList(0, 4), SETTLE_TIME);
        nodes.subList(0, 4).forEach(SimulatedNode::restart);
        upgradeNodes(nodes.subList(4, 20), Duration.ZERO);

        assertOrdinaryWorkSucceeds();
    }

    @Test
    void allNodesCanRestartRightAfterMostHaveFollowedTwoSeeds() {
        upgradeNodes(nodes.subList(0, 2), SETTLE_TIME);
        upgradeNodes(nodes.subList(2, 20), Duration.ofSeconds(5));
        nodes.forEach(SimulatedNode::restart);

        assertOrdinaryWorkSucceeds();
    }

    @Test
    @ExpectedToFail(value = "joining nodes need two established sponsors", withExceptions = AssertionError.class)
    void oneOfTwoSeedsCanLeaveRightAfterMostNodesHaveFollowedThem() {
        upgradeNodes(nodes.subList(0, 2), SETTLE_TIME);
        upgradeNodes(nodes.subList(2, 18), Duration.ofSeconds(5));
        restartAsJoining(nodes.subList(2, 18));
        nodes.get(0).stop();

        assertOrdinaryWorkSucceeds();
    }

    @Test
    void oneOfTwoSeedsCanLeaveRightAfterMostNodesAreUpgraded() {
        upgradeNodes(nodes.subList(0, 2), SETTLE_TIME);
        upgradeNodes(nodes.subList(2, 18), Duration.ofSeconds(5));
        nodes.get(0).stop();

        assertOrdinaryWorkSucceeds();
    }

    @Test
    void lastNodesCanBeUpgradedAtOnce() {
        upgradeNodes(nodes.subList(0, 10), SETTLE_TIME);
        upgradeNodes(nodes.subList(10, 16), SETTLE_TIME);
        upgradeNodes(nodes.subList(16, 20), Duration.ZERO);

        assertOrdinaryWorkSucceeds();
    }

    @Test
    void fewUpgradedNodesWorkAfterTheyRestartTogether() {
        upgradeNodes(nodes.subList(0, 6), SETTLE_TIME);
        nodes.subList(0, 6).forEach(SimulatedNode::restart);

        assertOrdinaryWorkSucceeds();
    }
}
