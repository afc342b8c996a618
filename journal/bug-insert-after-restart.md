# A request can take over 60 s after a whole `mixed` network restarts

- **Found by** `zircon audit real-linking --profile mixed`, which restarts its nodes and inserts at once.
- **Symptom.** 3 of 11 audits of 0.2.0 ended with "request timed out".
- **Cause.** Slow nodes [flooded their uplinks](bug-slow-uplink.md) with up to ten times what fits. That is fixed, but the
  timeout still occurs, and its remaining cause is unknown.
- **Fix.** Partial. With b0ae27b and 47a8588, 3 of 8 audits timed out on 4 cores that also ran other clusters or a build, and 2 more
  were stopped after 190 s. None of 6 timed out when three audits had those cores nearly to themselves. The audit's own timeout is
  unchanged, since a longer one would hide the stall.
- **Tests.** None, because no deterministic case is known.
