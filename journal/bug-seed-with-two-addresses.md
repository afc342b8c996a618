# A seed with two addresses could be unreachable

**Found by** [the check of the promises](promise-check.md).

**How it shows.** Nobody can join through a seed whose host has two addresses of one family, if the seed's name does not resolve there
to the address that others dial. `--listen` with that address avoids it.

**Cause.** A wildcard socket replies from the address that the kernel prefers, and Netty cannot set a datagram's source address.

**Fix.** A node that may be a seed, and cannot tell which of its addresses is dialed, binds a further socket to each. A connection keeps the
socket that accepted it. An address that the host gains later needs a restart.

**Cost.** One descriptor for each address.

**Open.** An independent test copied a publisher's invite over the seed's. That invite names another identity for the seed, so the node opens no
further socket (`seedThatDoesNotKnowItsRoleAcceptsALinkAtASecondAddress`, expected to fail). Opening them on every volunteer was not tried.

**Tests.** `LinuxNatTest.seedRepliesFromItsSecondaryAddress`, and `QuicTransportTest.wildcardSocketAcceptsALinkAtASecondAddress`. The latter now
names its second address, since no interface lists 127.0.0.2.
