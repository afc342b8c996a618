package org.zinder.zircon.testbed.audit;

import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.host.Cryptography.Acceptance;
import org.zinder.zircon.core.host.Cryptography.Established;
import org.zinder.zircon.core.host.Cryptography.Handshake;
import org.zinder.zircon.core.host.Cryptography.TunnelCipher;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.TrustPolicy;

/** Reports a node's handshakes, and the plaintext of its tunnels, to its current interceptor. */
record TappedCryptography(Cryptography delegate, Supplier<Interceptor> interceptor) implements Cryptography {
    @Override
    public Handshake startHandshake() {
        Handshake handshake = delegate.startHandshake();
        interceptor.get().onOfferCreated(handshake.getOffer());
        return new Handshake() {
            @Override
            public Opaque getOffer() {
                return handshake.getOffer();
            }

            @Override
            public @Nullable Established finish(Opaque answer) {
                Established established = handshake.finish(answer);
                if (established == null) {
                    return null;
                }
                interceptor.get().onHandshakeFinished(established.cipher());
                return new Established(
                        established.middle(),
                        established.exit(),
                        established.protocol(),
                        wrapCipher(established.cipher(), false));
            }
        };
    }

    @Override
    public Opaque endorseOffer(Opaque offer, NodeId exit) {
        return delegate.endorseOffer(offer, exit);
    }

    @Override
    public Opaque signAddress(InetSocketAddress address) {
        return delegate.signAddress(address);
    }

    @Override
    public boolean verifyAddress(Contact contact, Opaque proof) {
        return interceptor.get().onAddressVerified(delegate.verifyAddress(contact, proof));
    }

    @Override
    public @Nullable Acceptance acceptHandshake(Opaque offer) {
        Acceptance acceptance = delegate.acceptHandshake(offer);
        if (acceptance == null) {
            return null;
        }
        return new Acceptance(acceptance.answer(), wrapCipher(acceptance.cipher(), true));
    }

    @Override
    public Opaque createStamp(ChunkKey key) {
        return delegate.createStamp(key);
    }

    @Override
    public boolean verifyStamp(ChunkKey key, Opaque stamp) {
        return delegate.verifyStamp(key, stamp);
    }

    @Override
    public boolean verifyRetiredStamp(ChunkKey key, Opaque stamp) {
        return delegate.verifyRetiredStamp(key, stamp);
    }

    @Override
    public Opaque signPossession(ChunkKey key) {
        return delegate.signPossession(key);
    }

    @Override
    public @Nullable Member verifyPossession(ChunkKey key, Opaque proof) {
        return delegate.verifyPossession(key, proof);
    }

    @Override
    public void setTrustPolicy(TrustPolicy policy) {
        delegate.setTrustPolicy(policy);
    }

    @Override
    public boolean verifyAuthoritySignature(byte[] message, byte[] signature) {
        return delegate.verifyAuthoritySignature(message, signature);
    }

    private TunnelCipher wrapCipher(TunnelCipher cipher, boolean atExit) {
        return new TunnelCipher() {
            @Override
            public Opaque seal(TunnelMessage message) {
                return cipher.seal(interceptor.get().onSeal(message));
            }

            @Override
            public @Nullable TunnelMessage open(Opaque frame) {
                TunnelMessage message = cipher.open(frame);
                return message != null && atExit ? interceptor.get().onExitReceive(message) : message;
            }
        };
    }
}
