package org.zinder.zircon.testbed.protocol;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.testbed.audit.Interceptor;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** A node that follows the protocol, except that it replaces and adds messages, on links and inside tunnels. */
final class FuzzingPeer implements Interceptor {
    /** One message in this many is replaced, so that links and tunnels live long enough to reach their later states. */
    private static final int REPLACEMENT_INTERVAL = 5;

    private final SimulatedNode node;
    private final RandomGenerator random;
    private final MessageGenerator generator;
    private final Set<Link> knownLinks = new HashSet<>();
    private int drawnCount;

    FuzzingPeer(SimulatedNode node, RandomGenerator random, MessageGenerator generator) {
        this.node = node;
        this.random = random;
        this.generator = generator;
    }

    int getDrawnCount() {
        return drawnCount;
    }

    @Override
    public Message onSend(Link link, Message message) {
        if (knownLinks.add(link)) {
            sendRepeatedly(link);
        }
        generator.observeMessage(message);
        return message instanceof Message.Response response && drawReplacement()
                ? new Message.Response(response.requestId(), generator.drawAnswer())
                : message;
    }

    @Override
    public void onReceive(Link link, Message message, Link.Listener protocol) {
        generator.observeMessage(message);
        if (drawReplacement()) {
            link.send(generator.drawMessage(), TrafficClass.CONTROL);
        }
        protocol.onMessage(message);
    }

    @Override
    public TunnelMessage onSeal(TunnelMessage message) {
        return drawReplacement() ? generator.drawTunnelMessage(message.requestId()) : message;
    }

    private boolean drawReplacement() {
        boolean replaced = random.nextInt(REPLACEMENT_INTERVAL) == 0;
        drawnCount += replaced ? 1 : 0;
        return replaced;
    }

    /** The first message precedes the node's status. */
    private void sendRepeatedly(Link link) {
        if (link.send(generator.drawMessage(), TrafficClass.CONTROL)) {
            drawnCount++;
            node.getScheduler().schedule(Duration.ofMillis(random.nextInt(3000)), () -> sendRepeatedly(link));
        }
    }
}
