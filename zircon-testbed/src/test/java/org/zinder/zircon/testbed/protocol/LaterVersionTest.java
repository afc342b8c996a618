package org.zinder.zircon.testbed.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Query;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.testbed.audit.HostTap;
import org.zinder.zircon.testbed.audit.Interceptor;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.simulation.SimulatedChunk;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

class LaterVersionTest {
    private static final int UNKNOWN_REQUEST_ID = Integer.MAX_VALUE;

    @Test
    void unknownMessagesAreIgnoredOrDeclinedAndEveryLinkAndTunnelKeepsWorking() {
        try (SimulatedNetwork network = new SimulatedNetwork(1, NetworkProfile.REFERENCE)) {
            LaterVersion laterVersion = new LaterVersion();
            for (int index = 0; index < 24; index++) {
                SimulatedNode node = network.createNode(Role.PUBLISHER);
                node.setHostWrapper(host -> HostTap.wrapHost(host, laterVersion));
                node.start();
                network.runFor(Duration.ofSeconds(1));
            }
            network.runUntilReady(Networks.JOIN_TIMEOUT);
            List<ChunkKey> keys =
                    Networks.saveChunks(network, network.getNodes().getFirst(), 5);

            laterVersion.replacesTunnelMessages = true;
            for (ChunkKey key : keys) {
                assertThat(network.fetch(network.getNodes().getLast(), key))
                        .isEqualTo(new FetchResult.Found(new SimulatedChunk(key)));
            }

            assertThat(laterVersion.linkAnswers).containsExactly(FetchResult.RETRY_LATER);
            assertThat(laterVersion.exitAnswers).containsExactly(FetchResult.RETRY_LATER);
        }
    }

    /** Precedes each request with unknown messages, and replaces each receipt and the first submission of each key. */
    private static final class LaterVersion implements Interceptor {
        final Set<Answer> linkAnswers = new HashSet<>();
        final Set<Answer> exitAnswers = new HashSet<>();
        final Set<ChunkKey> submittedKeys = new HashSet<>();
        boolean replacesTunnelMessages;

        @Override
        public Message onSend(Link link, Message message) {
            if (message instanceof Message.Request request && request.requestId() != UNKNOWN_REQUEST_ID) {
                link.send(Message.UNKNOWN, TrafficClass.CONTROL);
                link.send(new Message.Request(UNKNOWN_REQUEST_ID, new Query.Unknown()), TrafficClass.CONTROL);
            }
            return message;
        }

        @Override
        public void onReceive(Link link, Message message, Link.Listener protocol) {
            if (message instanceof Message.Response response && response.requestId() == UNKNOWN_REQUEST_ID) {
                linkAnswers.add(response.answer());
            }
            protocol.onMessage(message);
        }

        @Override
        public TunnelMessage onSeal(TunnelMessage message) {
            if (message instanceof TunnelMessage.Result result && result.requestId() == UNKNOWN_REQUEST_ID) {
                exitAnswers.add(result.answer());
            }
            boolean isReplaced = replacesTunnelMessages
                    && (message instanceof TunnelMessage.Receipt
                            || (message instanceof TunnelMessage.Submit submit
                                    && submittedKeys.add(submit.operation().key())));
            return isReplaced ? new TunnelMessage.Unknown(UNKNOWN_REQUEST_ID) : message;
        }
    }
}
