# The start of `get --invite`

## Problem

The command took 6 s for a document, and 7.7 s of processor time. The protocol needs little of that: in the simulator a
returning reader has her first tunnel after 0.36 s and a new one after 0.9 s. The rest is a cold JVM.

All timings are medians of alternating runs against 40 `reference` nodes on one 32-core machine with a load average of 40
to 70. Differences under 0.3 s are noise. To find the waits I sampled all threads' stacks every 5 ms, since a profiler shows
neither blocked time nor the exit.

## What each change gained

| Change, on top of those above it | Runs | Before | After | Processor time |
|---|---|---|---|---|
| Netty and Jackson load beside the argument parser, the download starts with the first tunnel, and Netty's in-memory key store skips 10,000 rounds of PBKDF2 | 5 | 4.93 s | 4.70 s | 6.9 to 6.4 s |
| C2 compiles AES-GCM and SHA-256 after a hundredth of the usual calls | 5 | 4.70 | 4.32 | 5.9 |
| C2 compiles everything else ten times later | 5 | 4.32 | 4.09 | 3.4 |
| The HTTP threads end with their listener | 8 | 3.77 | 3.25 | same |

The first row moved the first dial from 1.25 s to 0.7 s in the samples. Its three parts were not timed apart. The last row
was a surprise: an exiting JVM waits 300 ms for any thread that is in native code, and the idle HTTP threads were in `epoll_wait`.

## What did not help

| Idea | Result |
|---|---|
| C1 alone | 4.57 s against 4.09. The cipher intrinsics need C2. |
| Replaying the start-up cache's method profiles | 4.26 s against 4.32, with more processor time |
| Running handshakes and ciphers on throwaway keys while the links open | 3.25 s against 3.29, so I deleted it |
| Waiting up to 300 ms for eight tunnels, so that the first ones do not get the whole document | 3.53 s against 3.25 |
| Skipping the loopback HTTP hop | Not built. A whole `get` through a running node costs 0.5 s of processor time, start included, and the hop's threads were never the busy ones. It would need a second implementation of resuming and of directories. |

## What is left

Of 3.4 s in a sampled run, 0.7 s pass before the first dial and 0.55 s more before the first tunnel. The download then takes
2.1 s, against about 1.7 s on a running node, because the node's one thread still verifies handshakes and runs unoptimized code.
