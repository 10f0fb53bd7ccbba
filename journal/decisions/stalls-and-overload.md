# Telling a stall from an overload

This amends [the write limit](write-limit.md) and [the client's backlog](write-collapse.md).

## Problem

At 200,000 hosts, the loss of a zone refused 3.6% of the writes while the controllers were half idle. Each commit needed all three other controllers, which stalled irregularly.
One sample of 50 ms above the target started the limit, and for 1 s half of the target renewed it. Four allowances had been added for single causes of delay. Three further places took the age of a write for
overload: the shard's queue (0.7 s), the client's queue (0.25 and 0.5 s), and a follower that catches up.

## Design

A delay shows no lack of capacity. A queue that stands while it is being served does. `inflight.ServiceTimer` measures that in all three queues: it counts at most 100 ms between two results,
and restarts when the backlog falls to half of its peak.

- A stage is overloaded if its queue has stood for 8 s, or if the load has risen by half and the standing queue needs 2 s of service, past and future. A stall does not raise the load. The second rule is
  for steep overloads, which would queue minutes of work in 8 s.
- The load is that of the whole cluster, from the applied writes, so a new leader knows it. Its windows of 5 s hold both an outage and the burst that follows, which cancel.
- An overload ends when the refused fraction of the load is no more than the fraction of the time in which the stage's backlog was short. The lag cannot show the end, because the limit holds it at the target.
- The formula of the limit and the fair bucket are unchanged.

This deleted the allowances for elections and failovers, the exception for a draining backlog, and the renewal. The network's and the credentials disk's delays remain in the target, because they are lasting.

| Option | Result |
|---|---|
| Only the minimum delay over an interval | Not built. Frontends lag for up to 8 s in a failover, and a tenfold overload would queue 72 s of work in such an interval. |
| The offered rate against the highest recent throughput | Not built. A new leader has no throughput, and the backlog of its election arrives at once. |
| The usual load as a moving average, frozen when the queue starts | A tenfold step raised the average before the lag showed it. With an average of 1 s earlier, the backlog of a lost quorum counted as a rise: 1,420 refused attempts in `stalls-lost-quorum.yaml`. |
| The replicas' progress without interpolation | At a tenfold overload it changed every 500 ms, which looked like stalls, and doubled the backlog. |
| Only the lag of responsive frontends, as before | Starved frontends are all silent for moments, which looked like a drained queue. One of two runs of `starved-frontends.yaml` was never limited. A silent member's last lag now counts for 3 s. |
| In the client, a queue that is not empty for 1 s of service | 3,517 failed writes in one of two runs of that workload. It now needs 2 s without halving. |
