# One egress scheduler for the transport and the simulator

## Problem

The simulator had its own uplink queues, and they had diverged from the real ones. A simulated figure under load
therefore described another scheduler. Neither could withdraw a queued chunk.

| | Real | Simulated |
|---|---|---|
| Turns | Sources, then links, then tunnels | Tunnels |
| Limit for fetched chunks | 8 MiB per link | 3 MiB per tunnel |
| Backlog that makes a hop refuse fetches | 10 sources | 10 tunnels or links |
| Share of inserts and repair | An eighth of the bytes | An eighth of the turns |

## Design

`core.egress` has the real rules. The transport pulls from it: select a queue, write a slice, finish the turn.

- A queue object in each link would cost memory on over three million idle link ends at 40,000 simulated nodes. The
  scheduler instead has a map that holds only links with queued messages.
- Requests and other single packets still bypass it in the simulator. They precede every chunk in the real scheduler too,
  and queueing them would add an event to each one that finds the uplink busy.
- A flow's delay is what round robin would send before its next chunk: at each of the three levels, every competitor
  counts with the smaller of its own backlog and the flow's. Dividing the link's bytes by the uplink, as the router did,
  ignores the other links and overstates the wait of a light tunnel beside a heavy one.

## Effect on the simulator

`simulate steady --nodes 1000 --seed 1 --warm-up 1m`, the same sources with and without the change, one run each. This
corrects the instrument and is no gain. The medians move by 2 to 4%, and a p99 of 360 documents is four samples.

| Document p50 / p95 / p99, s | Documents | Own queues | `core.egress` |
|---|---|---|---|
| `--duration 6m --load 300` | 360 | 2.12 / 2.84 / 3.36 | 2.06 / 2.89 / 3.42 |
| `--duration 2m --load 2500` | 990 | 3.96 / 15.2 / 23.7 | 3.87 / 14.2 / 25.5 |
| `--duration 6m --load 300 --profile mixed` | 370 | 6.71 / 10.8 / 12.9 | 6.42 / 10.9 / 15.4 |
