# A hop's duplicate budget was spent unfairly

- **Found by** a code review.
- **Symptom.** A hop could not bypass a crashed peer.
- **Cause.** `Forwarder` spent a token on a reroute that was then refused, and judged the last peer tried instead of the
  silent one. All peers also share one budget.
- **Fix.** `Forwarder` checks the reroute budget first, and judges the silent peer. Still open: one peer can exhaust the
  budget, or fill QUIC's receive buffers so that an honest link closes.
- **Tests.** `RouterTest.refusedRerouteLeavesTheDuplicateBudget`, and `SilentPeerTest` for the choice of peer.
  `DuplicateBudgetTest.slowPeerLeavesADuplicateForACrashedOne` is expected to fail. So is `ReceiveBufferTest`: after 29 MB, a link
  that had delivered everything was estimated to buffer 212 kB, and a release closes links from 66 kB on.
