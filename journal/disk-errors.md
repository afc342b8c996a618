# Read errors and full disks

## Problem

The store took every `IOException` of a read for a bad sector: it dropped the chunk and freed its slot. The fault then
started a full scrub, so a loose cable made the node forget every chunk that the scrub reached. With
`strace -e inject=pread64:error=EIO:when=1..2` on the slot file, release 0.1.0 never serves the chunk again. An index
rebuild and a compaction had the same fault.

On a full file system a stopped node could not start, and a dead disk showed as `disk_full`, because Java reports a failed
`statfs` as 0 free bytes.

## An unreadable slot

| Option | Transient error | Bad sector |
|---|---|---|
| Drop the chunk (0.1.0) | Loses an intact copy | Repaired |
| Report a fault and keep the entry | Nothing lost | Counts as a replica forever, and stalls a rebuild at that slot |
| Drop after N failures | Loses everything in an outage longer than N retries | Repaired late |
| A set of hidden keys in memory | Nothing lost | A rebuild has no key for the slot, and must call it free or used |
| **A third table of quarantined slots** | Nothing lost, also across a restart | Repaired at once, into another slot |

These were compared by reasoning, and only the last was built. Not reusing a bad slot matters too: slots are unaligned, so
a write reads the two pages that it shares with its neighbors. The lowest free slot is used first, so one bad boundary page
could fail every later commit.

If the index cannot commit the quarantine either, it still answers from the page cache and would confirm copies on a dead
disk. The store then answers every such query with a fault until a probe write succeeds.

## A start without a free block

Four things needed space.

| Need | Change |
|---|---|
| The invite was rewritten at each start. | Only if it differs. |
| `api-url` was deleted and created. | It is renamed between runs, and overwritten in place. If that fails the node runs anyway, and retries. |
| SQLite maps a `-shm` file. | The VFS `unix-excl` keeps that index on the heap, shared by the three connections. |
| Netty and SQLite extract native libraries into the temporary directory, which is often on the same file system. | The build unpacks them. |

A reserve file that the node deletes when it needs space was rejected: the program that filled the disk takes the blocks
first. Opening the index with `immutable=1` ignores the write-ahead log, and so the newest chunks.

On a full 100 MB ext4 image that also held the temporary directory, 0.1.0 exits with "No space left on device". The node
now starts, and `status` says `file_system_full`. `FullFileSystemTest` repeats this on a tmpfs. No copy-on-write file system
was tried, and Windows still needs the `-shm` file.

## The Prometheus client

Its text writer replaced ours. It loads at the first scrape, which took 46 ms against 14 and added 0.8 MB of anonymous
memory against 0.06 (one run each, on a busy machine).
