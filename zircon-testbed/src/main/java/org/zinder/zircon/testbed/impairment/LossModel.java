package org.zinder.zircon.testbed.impairment;

import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The two-state Gilbert model: each sender's datagrams are lost in runs of geometrically distributed length. */
final class LossModel {
    private final RandomGenerator random;
    private final double startProbability;
    private final double continueProbability;
    private final Set<InetSocketAddress> sendersInBurst = new HashSet<>();

    LossModel(NodeConditions conditions, RandomGenerator random) {
        this.random = random;
        double lossRate = conditions.lossRate();
        double burstLength = conditions.meanLossBurstLength();
        this.continueProbability = burstLength > 1 ? 1 - 1 / burstLength : lossRate;
        this.startProbability = lossRate * (1 - continueProbability) / (1 - lossRate);
    }

    boolean drawLoss(InetSocketAddress sender) {
        boolean isLost = random.nextDouble() < (sendersInBurst.remove(sender) ? continueProbability : startProbability);
        if (isLost) {
            sendersInBurst.add(sender);
        }
        return isLost;
    }
}
