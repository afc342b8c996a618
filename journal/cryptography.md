# Certificates, the tunnel handshake and stamps

## Problem

Every link and every tunnel verifies a certificate, and every stored copy verifies a stamp. A tunnel's exit must prove
its membership and color to an anonymous reader in one round trip, through relays that may be malicious and must not
learn who the exit is. The CPU goal is 4 ms for a whole fetch, and tunnels are rebuilt all the time.

All figures are from one thread of a shared 32-core VM, with JDK 25 and Bouncy Castle 1.87, after warm-up.

## Signatures

| | Sign, µs | Verify, µs | Signature size |
|---|---|---|---|
| JDK P-256 | 334 | 938 | varies |
| Bouncy Castle lightweight P-256 | 427 | 512 | varies |
| JDK Ed25519 | 984 | 1,025 | 64 |
| **Bouncy Castle lightweight Ed25519** | 60 | 188 | 64 |

Ed25519 is the fastest, and its constant size makes every certificate 220 bytes, so the handshake needs no padding. It is
also deterministic, so two publishers' stamps on a key are identical. Its cost is three extra options for BoringSSL,
which accepts P-256 as it is.

Certificates are verified by one signature check instead of PKIX path validation, which would use the JDK's slow Ed25519
and read the clock. Minting and encoding 40,000 invites takes 2.8 s on 4 cores.

## Handshake

| HPKE KEM | Key generation, µs | Encapsulation, µs | Decapsulation, µs | Public key | Encapsulation |
|---|---|---|---|---|---|
| X25519 | 51 | 197 | 150 | 32 B | 32 B |
| **X-Wing** (ML-KEM-768 and X25519) | 145 | 237 | 218 | 1,216 B | 1,120 B |

X-Wing costs 0.2 ms and about one more packet each way per tunnel. A guard knows the reader's address and can record its
tunnels, so with X25519 alone a later quantum computer would show that one node what the reader fetched. Signatures stay
classical, because forging one later decrypts nothing.

    offer  = version, fresh X-Wing public key                                 1,217 bytes
    answer = encapsulation, Seal(certificate, Sign(domain, offer, encapsulation))   1,420 bytes

Both sides export one AES-256-GCM key for each direction. The primitives and the key schedule are the library's. The
composition, a signature over the transcript sealed under the new key, is this project's and has had no outside review.

Rejected without a measurement:

- TLS 1.3 inside the tunnel needs ordered, reliable records, while frames are lost and reordered by design.
- HPKE's authenticated mode needs the exit's key before opening the answer, so the answer would name the exit in clear.
- HPKE's own `seal` has an implicit sequence number, so it cannot carry frames out of order either.

Medians of the finished code:

| Offer | Accept | Finish | Stamp | Verify a stamp | Verify a certificate | Seal a chunk | Open, decode and hash a chunk |
|---|---|---|---|---|---|---|---|
| 177 µs | 416 µs | 612 µs | 49 µs | 101 µs | 136 µs | 10 µs | 33 µs |

The first call of each handshake step in a process took 240-310 ms on the loaded machine.

Details that the tests pin down:

- A handshake finishes at most once. A replayed answer would otherwise give a second cipher with the same key and nonces.
- A reader invite cannot be an exit. Many people hold it, so a guard could use it to pose as an exit of another color.
- The replay window of 8,192 frames moves only after authentication.

## Invite text

The first idea was a PEM parser with a list of tolerated changes. Removing everything outside the Base64 alphabet before
looking for the markers is shorter and covers rewrapping, quoting, replaced dashes and UTF-16 at once, and a checksum
catches the rest. Jazzer found a flaw within seconds: in `BEGIN ZIRCON INVITEND ZIRCON INVITE` the markers overlap,
and the parser threw an index error. After the fix, 10 minutes each found nothing in invites (5.3 million inputs, also
with a valid checksum), certificates (22.9 million) or offers and answers (1.9 million).
