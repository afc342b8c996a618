# A seed with two addresses can be unreachable (open)

**Found by** [the check of the promises](promise-check.md).

**How it shows.** Nobody can join through a seed whose host has two addresses of one family, if the seed's name does not resolve there
to the address that others dial. `--listen` with that address avoids it.

**Cause.** A wildcard socket replies from the address that the kernel prefers, and Netty cannot set a datagram's source address.
A fix needs one socket per address, and was not attempted.

**Test.** `QuicTransportTest.wildcardSocketAcceptsALinkAtASecondAddress` is expected to fail.
