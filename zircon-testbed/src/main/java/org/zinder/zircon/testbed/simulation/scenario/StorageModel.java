package org.zinder.zircon.testbed.simulation.scenario;

/** The donated space, and the size of the archive that it holds. */
public record StorageModel(QuotaMix quotas, ArchiveSize archiveSize) {
    public static final StorageModel DEFAULT = new StorageModel(QuotaMix.UNIFORM, new TargetBytes(14_000_000_000_000L));

    /** One way to state the size of the archive. */
    public sealed interface ArchiveSize {}

    /** The size at {@link SimulationOptions#TARGET_NODE_COUNT} nodes. Other networks hold a proportional one. */
    public record TargetBytes(long sizeBytes) implements ArchiveSize {
        private static final long MIN_SIZE_BYTES = 100_000_000_000L;

        public TargetBytes {
            if (sizeBytes < MIN_SIZE_BYTES) {
                throw new IllegalArgumentException(
                        "the archive size must be at least 100 GB, got " + sizeBytes + " bytes");
            }
        }
    }

    /** k times the size, over the quotas of the ring nodes that are online at the start. */
    public record UsedShare(double share) implements ArchiveSize {
        public UsedShare {
            if (!(share >= 0.01 && share <= 1)) {
                throw new IllegalArgumentException(
                        "the used share of the space must be between 0.01 and 1, got " + share);
            }
        }
    }

    double computeArchiveBytes(double scale, long onlineQuotaBytes, int replicaCount) {
        return switch (archiveSize) {
            case TargetBytes(long sizeBytes) -> scale * sizeBytes;
            case UsedShare(double share) -> share * onlineQuotaBytes / replicaCount;
        };
    }
}
