"""Compares stripe geometries: overhead, survival of the loss of half the nodes, and a document's tail latency.

Run: python3 parity_model.py (standard library only). The results are in journal/file-format.md.
"""

import math
import random

BLOCK_BYTES = 32_740
DOCUMENT_BYTES = 7_000_000
VIDEO_BYTES = 300_000_000
GEOMETRIES = [(64, 0), (16, 1), (32, 2), (32, 4), (64, 4), (128, 8)]
SAMPLE_COUNT = 10_000
SECONDS_PER_CHUNK = 32_768 * 8 / 80e6

# One attempt is log-normal with the routing model's p50 of 0.85 s and p99 of 1.7 s, unless it is lost.
MEDIAN_SECONDS = 0.85
SIGMA = math.log(1.7 / 0.85) / 2.326
HEDGE_DELAY_SECONDS = 1.5


def split_stripes(block_count, data_count, parity_count):
    sizes = [min(data_count, block_count - start) for start in range(0, block_count, data_count)]
    return [(size, min(parity_count, 1 + size * parity_count // data_count)) for size in sizes]


def list_stripes(size_bytes, geometry):
    """The content's stripes, and those of the index if the keys exceed the root."""
    stripes = split_stripes(math.ceil(size_bytes / BLOCK_BYTES), *geometry)
    key_count = sum(map(sum, stripes))
    return stripes + (split_stripes(math.ceil(key_count / 1020), *geometry) if key_count > 992 else [])


def compute_survival(stripes, chunk_loss):
    survival = 1 - chunk_loss  # The root has no parity.
    for data_count, parity_count in stripes:
        total = data_count + parity_count
        survival *= sum(
            math.comb(total, lost) * chunk_loss**lost * (1 - chunk_loss) ** (total - lost)
            for lost in range(parity_count + 1)
        )
    return survival


def sample_chunk_seconds(generator, attempt_loss):
    """The first answer, when the request is repeated after every hedge delay."""
    best, start = math.inf, 0.0
    while start < best:
        if generator.random() >= attempt_loss:
            best = min(best, start + generator.lognormvariate(math.log(MEDIAN_SECONDS), SIGMA))
        start += HEDGE_DELAY_SECONDS
    return best


def sample_data_round_seconds(generator, stripes, attempt_loss):
    """Requests leave at the downlink's pace: all data, then all parity."""
    arrivals = [[] for _ in stripes]
    order = [index for part in (0, 1) for index, stripe in enumerate(stripes) for _ in range(stripe[part])]
    for position, index in enumerate(order):
        arrivals[index].append(position * SECONDS_PER_CHUNK + sample_chunk_seconds(generator, attempt_loss))
    return max(sorted(times)[stripe[0] - 1] for times, stripe in zip(arrivals, stripes))


def main():
    print("geometry | overhead | survival: document, video at 12 copies; at 9 | p50/p99 s at 0, 1, 5% lost attempts")
    for geometry in GEOMETRIES:
        document, video = (list_stripes(size, geometry) for size in (DOCUMENT_BYTES, VIDEO_BYTES))
        cells = ["%d+%d" % geometry, "%.1f%%" % (100 * sum(p for _, p in document) / sum(d for d, _ in document))]
        cells += ["%.3f%%" % (100 * compute_survival(s, 0.5**k)) for k in (12, 9) for s in (document, video)]
        for attempt_loss in (0, 0.01, 0.05):
            generator = random.Random(1)
            times = sorted(sample_data_round_seconds(generator, document, attempt_loss) for _ in range(SAMPLE_COUNT))
            cells.append("%.2f / %.2f" % (times[SAMPLE_COUNT // 2], times[SAMPLE_COUNT * 99 // 100]))
        print(" | ".join(cells))


if __name__ == "__main__":
    main()
