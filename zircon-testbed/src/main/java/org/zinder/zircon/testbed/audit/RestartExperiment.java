package org.zinder.zircon.testbed.audit;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.StateStore.SavedState;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.Query;
import org.zinder.zircon.core.model.Addressee;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/**
 * Counts the nodes without a ring position that a start or restart gives links to two colors, or leaves without a tunnel. Each
 * control has the behavior of release 0.2.0.
 */
final class RestartExperiment {

    /** Enough for a handshake, and less than the dial timeout. */
    private static final Duration INTERRUPTION_DELAY = Duration.ofSeconds(2);

    private static final Duration JOIN_TIME = Duration.ofMinutes(1);

    private final AuditNetwork network;
    private final Function<Role, List<SimulatedNode>> nodeFactory;
    private final SimulatedNode listedSeed;
    private final SimulatedNode otherColorSeed;

    RestartExperiment(AuditNetwork network, Function<Role, List<SimulatedNode>> nodeFactory) {
        this.network = network;
        this.nodeFactory = nodeFactory;
        this.listedSeed = network.getNodes().get(0);
        this.otherColorSeed = network.getNodes().get(1);
    }

    List<Finding> run(int nodeCount) {
        String prefix = "links to two colors at " + nodeCount + " nodes: ";
        return List.of(
                createFinding(prefix + "readers interrupted while a seed answers", this::measureInterruptedDials),
                createFinding(prefix + "readers whose guard has a new invite", this::measureReinstalledGuards),
                createFinding(prefix + "restarted unreachable volunteers", this::measureVolunteers),
                createFinding(prefix + "unreachable volunteers at their first start", this::measureFirstStarts),
                createFinding(prefix + "readers with two devices", this::measureSecondDevices));
    }

    private static Finding createFinding(String description, Function<Boolean, Share> measurement) {
        return new Finding(description, measurement.apply(false), 0.0, measurement.apply(true));
    }

    private Share measureInterruptedDials(boolean isControl) {
        List<Subject> readers = createSubjects(Role.READER);
        for (Subject reader : readers) {
            reader.node.setSeeds(List.of(otherColorSeed));
            reader.dropsMessages = true;
            reader.node.start();
        }
        network.simulator.runFor(INTERRUPTION_DELAY);
        for (Subject reader : readers) {
            reader.node.crash();
            reader.dropsMessages = false;
            reader.node.setIdentifiedSeeds(List.of(listedSeed));
        }
        return measureRestarts(readers, isControl);
    }

    private Share measureReinstalledGuards(boolean isControl) {
        List<Subject> readers = createSubjects(Role.READER);
        readers.forEach(reader -> reader.node.setIdentifiedSeeds(List.of(listedSeed)));
        joinAndStop(readers);
        for (Subject reader : readers) {
            reader.reassignedAddress = reader.node.listSavedGuards().getFirst().address();
        }
        return measureRestarts(readers, isControl);
    }

    private Share measureVolunteers(boolean isControl) {
        List<Subject> volunteers = createSubjects(Role.VOLUNTEER);
        joinAndStop(volunteers);
        // These invites identify no seed, so the first start contacts all colors, which is a known issue.
        volunteers.forEach(volunteer -> volunteer.linkedColors.clear());
        return measureRestarts(volunteers, isControl);
    }

    /** Without the seed's identity, a volunteer keeps its certified color. */
    private Share measureFirstStarts(boolean isControl) {
        List<Subject> volunteers = createSubjects(Role.VOLUNTEER);
        setSeeds(volunteers, List.of(listedSeed), !isControl);
        return measureStarts(volunteers, isControl);
    }

    /** Without the seeds' identities, a reader draws her color at random. */
    private Share measureSecondDevices(boolean isControl) {
        List<Subject> readers = createSubjects(Role.READER);
        setSeeds(readers, network.getNodes().subList(0, Color.COUNT), !isControl);
        joinAndStop(readers);
        readers.forEach(reader -> reader.node.wipeDisk());
        return measureStarts(readers, isControl);
    }

    private static void setSeeds(List<Subject> subjects, List<SimulatedNode> seeds, boolean areIdentified) {
        for (Subject subject : subjects) {
            if (areIdentified) {
                subject.node.setIdentifiedSeeds(seeds);
            } else {
                subject.node.setSeeds(seeds);
            }
        }
    }

    private List<Subject> createSubjects(Role role) {
        List<Subject> subjects =
                nodeFactory.apply(role).stream().map(Subject::new).toList();
        subjects.forEach(subject -> subject.node.setHostWrapper(host -> HostTap.wrapHost(host, subject)));
        return subjects;
    }

    private void joinAndStop(List<Subject> subjects) {
        subjects.forEach(subject -> subject.node.start());
        network.simulator.runFor(JOIN_TIME.multipliedBy(2));
        subjects.forEach(subject -> subject.node.stop());
    }

    private Share measureRestarts(List<Subject> subjects, boolean isControl) {
        if (isControl) {
            subjects.forEach(Subject::removeProtections);
        }
        return measureStarts(subjects, isControl);
    }

    private Share measureStarts(List<Subject> subjects, boolean isControl) {
        subjects.forEach(subject -> subject.node.start());
        network.simulator.runFor(JOIN_TIME);
        Share share = Share.measure(
                subjects,
                subject -> subject.linkedColors.size() > 1
                        || (!isControl && subject.node.getProtocolNode().getTunnelCount() == 0));
        subjects.forEach(subject -> subject.node.stop());
        return share;
    }

    /** Records the colors to which one node sends messages, or which may carry a request to test it. */
    private final class Subject implements Interceptor {
        final SimulatedNode node;
        final Set<Color> linkedColors = EnumSet.noneOf(Color.class);
        boolean dropsMessages;

        /** Dials to this address reach {@code otherColorSeed}. */
        @Nullable
        InetSocketAddress reassignedAddress;

        private boolean addressesDials = true;

        Subject(SimulatedNode node) {
            this.node = node;
        }

        /** Release 0.2.0 saved neither a pending seed nor the confinement, and dialed any member. */
        void removeProtections() {
            addressesDials = false;
            SavedState state = Objects.requireNonNull(node.getStateStore().load());
            node.getStateStore()
                    .save(new SavedState(
                            state.color(),
                            state.entrySeed(),
                            state.guards(),
                            state.knownPeers(),
                            state.sizeHistory(),
                            state.bulletin()));
        }

        @Override
        public DialTarget onDial(DialTarget target) {
            return new DialTarget(
                    target.address().equals(reassignedAddress) ? otherColorSeed.getAddress() : target.address(),
                    addressesDials ? target.addressee() : Addressee.ANY_MEMBER);
        }

        @Override
        public Message onSend(Link link, Message message) {
            linkedColors.add(link.getRemoteMember().color());
            if (message instanceof Message.Request(var _, Query.Route route)
                    && route.operation() instanceof Operation.DialBack) {
                linkedColors.addAll(route.allowedColors().toList());
            }
            return message;
        }

        @Override
        public void onReceive(Link link, Message message, Link.Listener protocol) {
            if (!dropsMessages) {
                protocol.onMessage(message);
            }
        }
    }
}
