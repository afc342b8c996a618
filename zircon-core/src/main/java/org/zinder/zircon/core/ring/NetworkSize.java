package org.zinder.zircon.core.ring;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.host.Transport;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.link.PeerTable;
import org.zinder.zircon.core.message.PeerStatus;
import org.zinder.zircon.core.support.Alarm;

/**
 * Estimates the number of ring nodes, and compares it with a slowly decaying peak. A part of the network that is cut
 * off forms a ring that looks healthy but lacks keys, and only its low density reveals it. Sizes from peers pass
 * through {@link SizeEstimate} and peaks through a median, so both ignore the extreme claim of one liar.
 */
final class NetworkSize {
    /** Losing a fifth leaves 0.7 to 0.9 of the peak, and each half of an even split has 0.4 to 0.6. */
    private static final double MIN_INTACT_SHARE = 0.6;

    /** The local estimate reacts before the peers' do, but its standard deviation is a fifth. */
    private static final double MIN_LOCAL_SHARE = 0.3;

    private static final Duration PEAK_HALF_LIFE = Duration.ofHours(12);

    /** A change by the first factor is advertised at once, and one by the second after a quiet interval. */
    private static final double URGENT_CHANGE = 1.2;

    private static final double ROUTINE_CHANGE = 1.08;
    private static final Duration QUIET_INTERVAL = Duration.ofSeconds(30);

    private static final int MIN_INHERITANCE_SAMPLE_COUNT = 8;
    private static final Duration UPDATE_DELAY = Duration.ofSeconds(1);
    private static final Duration UPDATE_INTERVAL = Duration.ofMinutes(5);

    private final Scheduler scheduler;
    private final Transport transport;
    private final PeerTable peers;
    private final Runnable changeListener;
    private final Alarm updateAlarm;
    private int localEstimate = 1;
    private int estimate = 1;
    private double peak;
    private long peakDecayedAtNanos;
    private int inheritedPeak;
    private int inheritanceSampleCount;
    private boolean inheritanceFinal;
    private int advertisedEstimate;
    private int advertisedPeak;
    private int advertisedUplink;
    private long advertisedAtNanos;

    NetworkSize(Host host, PeerTable peers, int savedPeak, Runnable changeListener) {
        this.scheduler = host.scheduler();
        this.transport = host.transport();
        this.peers = peers;
        this.peak = savedPeak;
        this.peakDecayedAtNanos = scheduler.getNanoTime();
        this.changeListener = changeListener;
        this.updateAlarm = new Alarm(scheduler, this::update);
    }

    int getEstimate() {
        return estimate;
    }

    /** The peak to advertise and to save. It omits the claim of a single peer, so that a lie cannot spread. */
    int getPeak() {
        return (int) Math.round(Math.max(peak, inheritanceSampleCount > 1 ? inheritedPeak : 0));
    }

    boolean isIntact() {
        int expectedSize = Math.max(getPeak(), inheritedPeak);
        return estimate > 1
                && estimate >= MIN_INTACT_SHARE * expectedSize
                && (!peers.isOnRing() || localEstimate >= MIN_LOCAL_SHARE * expectedSize);
    }

    void onPeerChanged(Peer peer) {
        if (peer.isRoutable() || !peers.isOnRing()) {
            updateAlarm.runWithin(UPDATE_DELAY);
        }
    }

    /** {@code current} is in clockwise order from this node. */
    void setNeighbors(List<Peer> current) {
        localEstimate = SizeEstimate.estimateLocalSize(current);
        updateAlarm.runWithin(UPDATE_DELAY);
    }

    private void update() {
        List<PeerStatus> statuses = new ArrayList<>();
        List<SizeEstimate.Sample> samples = new ArrayList<>();
        for (Peer peer : peers.isOnRing() ? peers.getRoutingTable().getPeers() : peers.getPeers()) {
            if (peer.isOnRing() && peer.getStatus() instanceof PeerStatus status && status.networkSize() > 0) {
                statuses.add(status);
                samples.add(new SizeEstimate.Sample(peer.getLocation(), status.networkSize()));
            }
        }
        if (peers.isOnRing()) {
            samples.add(new SizeEstimate.Sample(peers.getSelf().getLocation(), localEstimate));
        }
        SizeEstimate combined = SizeEstimate.combineSamples(samples);
        estimate = combined.size();
        updatePeak(statuses, combined.lowerBound());
        advertiseChanges();
        updateAlarm.runWithin(UPDATE_INTERVAL);
        changeListener.run();
    }

    private void updatePeak(List<PeerStatus> statuses, int sizeLowerBound) {
        long nowNanos = scheduler.getNanoTime();
        peak *= Math.pow(0.5, (double) (nowNanos - peakDecayedAtNanos) / PEAK_HALF_LIFE.toNanos());
        peakDecayedAtNanos = nowNanos;
        // The peak keeps the largest error for hours, so an estimate from a small part of the ring counts less.
        peak = Math.max(peak, sizeLowerBound);
        // A joiner takes its peers' peak. The value is revised until enough peers have outvoted a lying first one.
        if (!inheritanceFinal) {
            inheritedPeak = getMedian(statuses.stream().mapToInt(PeerStatus::networkSizePeak));
            inheritanceSampleCount = statuses.size();
            if (inheritanceSampleCount >= MIN_INHERITANCE_SAMPLE_COUNT) {
                peak = Math.max(peak, inheritedPeak);
                inheritedPeak = 0;
                inheritanceFinal = true;
            }
        }
    }

    /** The status also carries the uplink capacity, which the transport may revise. */
    private void advertiseChanges() {
        int ownEstimate = peers.isOnRing() ? localEstimate : 0;
        int uplink = transport.getUplinkBytesPerSecond();
        double change = Math.max(getRatio(ownEstimate, advertisedEstimate), getRatio(getPeak(), advertisedPeak));
        boolean quiet = scheduler.getNanoTime() - advertisedAtNanos >= QUIET_INTERVAL.toNanos();
        if (change > ROUTINE_CHANGE && !quiet) {
            updateAlarm.runWithin(QUIET_INTERVAL);
        }
        if (change > (quiet ? ROUTINE_CHANGE : URGENT_CHANGE) || getRatio(uplink, advertisedUplink) > URGENT_CHANGE) {
            advertisedAtNanos = scheduler.getNanoTime();
            advertisedEstimate = ownEstimate;
            advertisedPeak = getPeak();
            advertisedUplink = uplink;
            peers.advertiseNetworkSize(advertisedEstimate, advertisedPeak);
        }
    }

    private static double getRatio(int first, int second) {
        return Math.max(first, second) / Math.max(0.5, Math.min(first, second));
    }

    /** The lower median, or 0 without values. */
    private static int getMedian(IntStream values) {
        int[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
