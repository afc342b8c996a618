# File format 2

## Problem

With format 1 a document took two trips through the tunnels, one for the root and one for the data, and had to wait for its
slowest tunnel: four stripes with 4 parity chunks each cannot cover a tunnel that carries 27 chunks. The root had no parity,
so the loss of one key range would take whole files with it while all other files survived.

Simulated figures are p50 / p99 of about 1,100 cold documents, from
`simulate steady --nodes 2000 --load 600 --duration 9m --warm-up 2m --seed 1`, with one change switched off at a time. Two
runs of the same code differ by up to 0.1 s at p99.

## The root's round trip

| Option | Result |
|---|---|
| More keys in the link | Each adds 50 characters and saves one chunk of 214. |
| Locations derived from the file key, by searching for nonces | About 2^16 hashes a chunk for the neighborhood alone, and holders would have to match prefixes. |
| A key for each exit that opens a fixed share of the root | The reader could not give a fast tunnel more than a slow one. |
| A mask for each slot (chosen) | A mask is 32 bytes, as a key is, so a request is no larger and any assignment is possible. |

| | Without masks | With |
|---|---|---|
| Document | 1.52 / 1.86 s | 1.27 / 1.58 s |
| Seek by a new request, p50 / p95 | 1.54 / 1.89 s | 1.13 / 1.32 s |

The gain is the round trip of the fastest tunnel. The exit's own fetch of the root, about 0.25 s, remains.

The mask must be known before the chunk, so it cannot depend on a synthetic nonce. An upload that resumes with changed
content can therefore mask two index blocks with the same keystream. Someone who has both learns which slots are equal,
and the XOR of two chunk keys. Unchanged chunks already have equal keys, so this adds nothing about content.

The reader must know how many slots to ask for, so the link carries the size. It takes 48 bits from the file key, which
keeps links at 106 characters. The root repeats the size, and a link with another one is refused.

## Two roots in one link

A second root needs a second key, which would make a link 156 characters. SHA-256 processes 64 bytes at a time, so two chunks
that differ in their last 64 bytes share all earlier state. The link holds that state. Bouncy Castle's digest exports and
imports it; the JDK's does not. The fixture would detect a change of that encoding.

A node that holds both mirrors can tell that they are the root of some file. In a network of 40,000 nodes about 1 pair in
2,000 has such a node.

## Parity

| Files | Format 1 | Format 2 |
|---|---|---|
| 100 kB: 4 data chunks | 6 chunks | 8 |
| 7 MB | 7.0% | 19.6% |
| 30 MB | 6.4% | 16.2% |
| 300 MB | 6.4% | 6.7% |

These are the chunks beyond the data, root and index included. Wide parity saves a fixed time, so only the first three
stripes have it. If half of the archive's bytes are in files of 7 MB and half in videos, storage and repair grow by 6%; if
all are in such documents, by 12%.

A stripe of 8 MiB would be a poor unit of memory, so a reader holds a whole one only at the end of a range. Elsewhere it
fetches data chunks alone and repeats a slow request, since each chunk has 12 holders.

## Decoding

Horner's rule over the bits of the coefficients needs 4 passes over the stripe for each missing chunk, so 160 for 40.
Tabulating the multiples of each chunk by all half-bytes needs 30 passes and one more for each missing chunk. It also takes
chunks one at a time, so an upload holds 1.3 MB of sums instead of its 7 MB stripe.

| Missing chunks of a document | 1 | 20 | 40 |
|---|---|---|---|
| CPU ms, median of 5 on a busy machine | 11 | 21 | 34 |

Decoding while chunks arrive would save about 20 ms, and was not built.
