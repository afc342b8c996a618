package org.zinder.zircon.testbed.audit;

import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.ColorSet;

/** The positive control of the linking checks: an exit that routes every fetch through all colors. */
public final class ColorRuleRemover implements Interceptor {
    @Override
    public TunnelMessage onExitReceive(TunnelMessage message) {
        if (message instanceof TunnelMessage.FetchBatch batch) {
            return new TunnelMessage.FetchBatch(batch.requestId(), batch.paths(), ColorSet.ALL);
        }
        return message instanceof TunnelMessage.Submit submit && submit.operation() instanceof Operation.Fetch
                ? new TunnelMessage.Submit(submit.requestId(), submit.operation(), ColorSet.ALL)
                : message;
    }
}
