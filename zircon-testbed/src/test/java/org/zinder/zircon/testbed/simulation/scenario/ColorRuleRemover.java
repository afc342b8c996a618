package org.zinder.zircon.testbed.simulation.scenario;

import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.Opaque;

/** The positive control of the trace check: an exit that routes every fetch through all colors. */
record ColorRuleRemover(Cryptography delegate) implements Cryptography {
    static Host wrapHost(Host host) {
        return new Host(
                host.scheduler(),
                host.random(),
                host.transport(),
                new ColorRuleRemover(host.cryptography()),
                host.chunkStore(),
                host.stateStore());
    }

    @Override
    public Handshake startHandshake() {
        return delegate.startHandshake();
    }

    @Override
    public Acceptance acceptHandshake(Opaque offer) {
        Acceptance acceptance = delegate.acceptHandshake(offer);
        return new Acceptance(acceptance.answer(), new TunnelCipher() {
            @Override
            public Opaque seal(TunnelMessage message) {
                return acceptance.cipher().seal(message);
            }

            @Override
            public TunnelMessage open(Opaque frame) {
                TunnelMessage message = acceptance.cipher().open(frame);
                return message instanceof TunnelMessage.Submit submit && submit.operation() instanceof Operation.Fetch
                        ? new TunnelMessage.Submit(submit.requestId(), submit.operation(), ColorSet.ALL)
                        : message;
            }
        });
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
