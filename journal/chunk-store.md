# The chunk store

## Problem

A volunteer's disk holds up to 1.5 million chunks of 32 KiB. The store must acknowledge only what is fsynced, list keys
in order for reconciliation, stay inside a quota, open in seconds with a 64 MB heap, and recover from a corrupt file
without an operator. The first design put the chunks into SQLite.

All figures are from throwaway drivers on a shared 32-core VM with ext4, JDK 25, `-Xmx64m` and SerialGC. Other work ran
on it throughout, so compare only figures in one table.

## Options

20,000 chunks in commits of 64, three alternating runs:

| | Chunks/s | Bytes written per chunk | Bytes stored per chunk | Recovery from a corrupt page |
|---|---|---|---|---|
| Blobs in SQLite, keys in a second table | 1,951, 2,244, 2,542 | 74,165 | 33,326 | Copy what is readable into a second database |
| **A file of slots, SQLite as its index** | 4,694, 4,986, 3,207 | 38,080 | 32,928 | Delete the index and read the slots |

Recovery decided it. Full nodes are normal, so there is no room for a second database. A chunk's key is its hash, so a
file of fixed-size records describes itself and the index is only derived data. Halving the writes is a side effect:
blobs pass through the write-ahead log, and slots do not. The price is two fsyncs a commit instead of one.

Rejected without a measurement:

- A file per chunk needs an fsync for each chunk and its directory, and has no ordered listing.
- An index in memory needs at least 60 MB for the keys and slots of 50 GB, and a scan at each start.
- Slots aligned to 4 KiB would waste 11% of the disk. Unaligned neighbors share a block, so the store assumes, as SQLite
  does by default, that a power loss does not change the bytes next to a write.
- Stored digests for fixed buckets of the ring do not fit both a network of 32 nodes, where a node's keys span a third
  of the ring, and one of 40,000, where they span 0.03%.

## Scale

The disk had no room for 50 GB. The last column has the real index of 1,514,000 keys (141 MB) over a sparse slot file
whose first 5 GB are real, and its reads go to that part. The page cache was dropped for the store's files before each
run. The ranges are over three runs that alternated between 5 and 50 GB, at a load average of about 18.

| | 5 GB | 12 GB (one run) | Index of 50 GB |
|---|---|---|---|
| Open, with class loading | 403-599 ms | 420 ms | 437-514 ms |
| Cold read, p50 | 576-868 µs | 542 µs | 630-740 µs |
| Lookup through the pool, p50 | 194-217 µs | 179 µs | 219-226 µs |
| Digest of the whole store, per key, first scan | 1.1-1.6 µs | 1.1 µs | 1.4-1.9 µs |
| The same, later scans | 316-532 ns | 330-456 ns | 350-591 ns |
| A lone write, p50 | 1.9-2.6 ms | 1.5 ms | 2.1-2.7 ms |
| Bulk writes, chunks/s | 4,307-4,969 | 5,805 | 4,047-4,530 |
| Read during bulk writes, p99 | 3.6-4.2 ms | 3.1 ms | 3.7-5.8 ms |
| Write-ahead log afterwards | 1.4 MB | 1.4 MB | 1.4-1.5 MB |

Reads and repeated digests do not grow with the store. Lookups and bulk writes are up to a tenth slower, and the first,
cold scan about a quarter. Rebuilding the index of 5 GB took 28 s, so 50 GB should take about 5 minutes, which is why it
runs in the background. 300 more stores in one JVM cost 8 descriptors and 0.6 MB each. No rotating disk was measured.

Two changes came after that table. Fetching a page of 1,024 keys as one `group_concat` value instead of as rows took a
bare scan from 290-308 to 115-133 ns a key. The audit below adds 16 lookups to each commit. A repeat with both, while
the load average rose to 178, gave 280-490 ns a key in most later scans at either size (up to 1.9 µs) and opens of
0.9-1.6 s. It was too noisy to show what either change does to the whole store.

## Faults

| Test | Result |
|---|---|
| Power loss: copy the backing file of a mounted ext4 loop device under load, and mount the copy; 6 times | 0 of 1,952 acknowledged chunks lost |
| Every seventh fsync fails with EIO (`strace -e inject`) | 959 writes acknowledged, 312 refused, none lost |
| Every fsync of the write-ahead log fails | 0 acknowledged, 436 refused |
| Another program fills the disk for a second | 875 refused, then writes resume; none lost |
| Start on a disk with no free block | Every read is a fault; all chunks are back when there is space |
| Each page of the index overwritten in turn | No chunk lost (`StoreRecoveryTest`) |
| 5,000 single flipped bits in the index | No wrong chunk, and every chunk readable after scrubbing and repair (`StoreRecoveryTest` runs 60) |

## Wrong guesses

- **SQLite reports its own corruption.** It has no page checksums. The bit flip test failed at first: lookups missed
  stored keys with no error. One bit can change a key's type from BLOB to TEXT, which misleads the binary search of its
  page. `PRAGMA integrity_check` holds one read transaction for the whole index and so blocks checkpoints. Instead each
  maintenance step looks up the keys of 16 slots, and each insert is looked up before it commits.
- **A chunk that is already indexed is durable.** After a killed process, the log can hold a commit that is visible but
  was never fsynced. After a failed fsync, Linux can keep the unwritten bytes in the page cache. So the first commit
  after a start checkpoints the log, and a repeated write writes its record again.
- **A reader can drop a bad copy.** Its slot may have been reused since the lookup, or the chunk written again and
  acknowledged. The reader now asks the writer to verify it.
