package org.zinder.zircon.testbed.protocol;

import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** A node that follows the protocol, except that it replaces and adds messages, on links and inside tunnels. */
final class SenselessPeer {
    /** One message in this many is replaced, so that links and tunnels live long enough to reach their later states. */
    private static final int REPLACEMENT_INTERVAL = 5;

    private final RandomGenerator random;
    private final MessageGenerator generator;
    private int drawnCount;

    SenselessPeer(SimulatedNode node, RandomGenerator random, MessageGenerator generator) {
        this.random = random;
        this.generator = generator;
        InterceptingTransport.install(node, link -> createInterceptor(node, link), SenselessCryptography::new);
    }

    int getDrawnCount() {
        return drawnCount;
    }

    private boolean drawReplacement() {
        boolean replaced = random.nextInt(REPLACEMENT_INTERVAL) == 0;
        drawnCount += replaced ? 1 : 0;
        return replaced;
    }

    private InterceptingTransport.Interceptor createInterceptor(SimulatedNode node, Link link) {
        sendRepeatedly(node, link);
        return new InterceptingTransport.Interceptor() {
            @Override
            public Message replaceOutbound(Message message) {
                generator.observeMessage(message);
                return message instanceof Message.Response response && drawReplacement()
                        ? new Message.Response(response.requestId(), generator.drawAnswer())
                        : message;
            }

            @Override
            public void observeInbound(Message message) {
                generator.observeMessage(message);
                if (drawReplacement()) {
                    link.send(generator.drawMessage(), TrafficClass.CONTROL);
                }
            }
        };
    }

    /** The first message precedes the node's status. */
    private void sendRepeatedly(SimulatedNode node, Link link) {
        if (link.send(generator.drawMessage(), TrafficClass.CONTROL)) {
            drawnCount++;
            node.getScheduler().schedule(Duration.ofMillis(random.nextInt(3000)), () -> sendRepeatedly(node, link));
        }
    }

    private Cryptography.TunnelCipher wrapCipher(Cryptography.TunnelCipher cipher) {
        return new Cryptography.TunnelCipher() {
            @Override
            public Opaque seal(TunnelMessage message) {
                return cipher.seal(drawReplacement() ? generator.drawTunnelMessage(message.requestId()) : message);
            }

            @Override
            public @Nullable TunnelMessage open(Opaque frame) {
                return cipher.open(frame);
            }
        };
    }

    private final class SenselessCryptography implements Cryptography {
        private final Cryptography delegate;

        SenselessCryptography(Cryptography delegate) {
            this.delegate = delegate;
        }

        @Override
        public Handshake startHandshake() {
            Handshake handshake = delegate.startHandshake();
            return new Handshake() {
                @Override
                public Opaque getOffer() {
                    return handshake.getOffer();
                }

                @Override
                public @Nullable Established finish(Opaque answer) {
                    return handshake.finish(answer) instanceof Established(Member exit, TunnelCipher cipher)
                            ? new Established(exit, wrapCipher(cipher))
                            : null;
                }
            };
        }

        @Override
        public @Nullable Acceptance acceptHandshake(Opaque offer) {
            return delegate.acceptHandshake(offer) instanceof Acceptance(Opaque answer, TunnelCipher cipher)
                    ? new Acceptance(answer, wrapCipher(cipher))
                    : null;
        }

        @Override
        public Opaque createStamp(ChunkKey key) {
            return delegate.createStamp(key);
        }

        @Override
        public boolean verifyStamp(ChunkKey key, Opaque stamp) {
            return delegate.verifyStamp(key, stamp);
        }
    }
}
