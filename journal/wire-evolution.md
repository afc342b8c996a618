# A wire protocol that can change without a flag day

## Problem

Version 1 closed a link on any unknown tag or trailing byte, and a tunnel on any unknown frame. Adding one field to
`Pull` had already forced all nodes of a test network to upgrade together, which 40,000 volunteers cannot do.

## Encoding

| Option | For | Against |
|---|---|---|
| Protocol Buffers | Unknown fields for free | The simulator sizes messages whose chunks have no bytes. Varints make a size depend on a value. Relays would keep unknown fields, which lets the first hop of a request mark it for the last. |
| A length before every variant | Any record can grow | 2 bytes for each of three nesting levels, and a second pass or back-patching in the writer |
| **Nested variants last, trailing bytes ignored** | No byte and no pass is added, since the frame has a length already | Keys, addresses and contacts cannot grow, and a field for all queries must be appended to each |

Only `Route` and `Submit` had to be reordered. An unknown tag or enum value throws one exception type, which the
enclosing request, response or message maps to a placeholder, so a new codec case needs no code for compatibility.
An unknown answer becomes retry-later and never a denial, which keeps `no-false-not-found`.

## Routed operations and older hops

An older hop could forward an unknown operation blindly, given its location. We rejected that. The hop could neither
check the answer nor choose a traffic class or a limit, so any member could send 34 KiB of anything along any path.

It declines instead, without `Accepted`, and the previous hop tries up to three other peers. That alone is enough late
in a rollout: with 80% upgraded, all four candidates are old at 0.16% of hops (computed). Earlier, a new operation has to
be routed through peers that advertise its feature bit. Routing over a subset is known to work, since a confirming
fetch may use one color, a quarter of the nodes. The filter is not built, because no feature bit exists yet.

## The ALPN

Anyone can decrypt an Initial packet, and the test that does so found `zircon` in it. QUIC requires an ALPN. A random
one, or one derived from the network's secret, would be rarer and therefore as good a filter rule. It is now `h3`. The
missing server name, the single signature algorithm and the parity datagrams still distinguish a link from a browser's.
