# The first stalls of a slow machine

This amends [leader placement](leader-placement.md), [slow gateways](slow-gateways.md) and [hints](standby-hints.md).

## Problem

`gray-machines.yaml --scale 0.1` had no margin on 32 quiet cores, and one run in three missed a required figure. The hops did not show why: the feeds' p99 of 350 ms is that of the paused servers, which the samples
mostly avoid. The due times of the slowest samples did. Nearly all fell before the cluster had reacted to a machine for the first time.

| Slowest samples | Due at, s | They waited for |
|---|---|---|
| Revocations of 50 to 60 ms | 0 to 2 | The write, until the stalling leader handed over |
| The same on a busy machine | 0 to 20 | The bulk load had put both followers into their hold of 30 s, so the leader had no successor. |
| Boots of 320 to 510 ms | 1.0 to 1.3 | The paused frontend. Hosts dialed their first standby 5 to 10 s after their session, and that stall comes at about 9 s. |
| Boots of 120 to 200 ms | 0.5 to 0.6, 7.1 to 7.3 | A host's timeout of the paused gateway, 125 ms, at one end or both |
| Waits of 640 to 700 ms at p99 | Not traced | Probably the gateway. A logged run marked it slow only in its fourth stall, because the load had left the others with about 150 ms of late time. |

## Changes

| Change | Alternative |
|---|---|
| A follower that has recovered ends its hold if a slow leader's delay is much longer than its own. | [Letting the leader choose a follower in its hold](leader-placement.md#a-quicker-handover-tried-and-reverted) made the balancer send the shards back. Ending the hold leaves one definition of "slow" for all rules. |
| Four stalls of 20 ms in half a second make a leader slow. This is the reverted design, which failed for lack of successors. A first such verdict is reported for 30 s, and a second for 5 minutes. | Three stalls would save 0.1 s, but peers need two to report a shared cause. |
| A flow uses the host's other gateway while the request on its own subpath is overdue, from 50 ms on. | Diverting all flows of that gateway kept its healthy subpaths from answering. With half of the subpaths cut, the outage rose from under 250 ms to 330. |
| The first standby waits four times the host's own handshake, instead of a whole standby delay. The dials are as far apart as before. | A fixed shorter delay would compete with the sessions of a mass start. |
| A gateway's second long stall within 30 s counts for up to 1 s, instead of 200 ms. | A lower factor of the median would mark gateways of a uniformly noisy pool. |

## Results

32 AMD EPYC cores, p99 in ms, fresh seeds. All runs were valid and passed. The builds ran half an hour apart, and not alternately. The later ones also have other changes, to failovers and port names.

| | cf444088 | With all five changes | Also bypassing to a gateway that has not been used yet |
|---|---|---|---|
| Write | 56, 53, 55 | 26, 32, 20 | 23, 32, 27 |
| Boot | 72, 110, 62 | 44, 53, 33 | 49, 59, 56 |
| Revocation | 55, 57, 60 | 39, 63, 50 | 19, 50, 19 |
| In force | 638, 698, 263 | 319, 315, 273 | 339, 242, 313 |
| Host moves | At least 836, 900, 864 | 588, 651, 608 | 453, 525, 546 |
| Seconds for which the cores waited for their host | 6, 3, 2 | 27, 30, 1 | 4, 1, 0 |

The changes were not timed apart, but each has its own samples. The leader now hands over after 0.4 s. One boot in six runs waited for the first frontend stall. Most of those in the first gateway stall took 55 to 80 ms, and the slowest 185.
`gateway-flush.sh` lost no packet in three runs.

The bypass has no clear cost on a saturated machine. `saturated-simulator-zone-loss.yaml`, with five builds side by side on six cores each, had these violations by seed. Every run missed a latency promise.

| Build | Violations |
|---|---|
| These changes, with an outage announced five times | 1,275, 3,069, 795 |
| The same without the bypass | 760, 2,273, 989 |
| These changes, with an outage announced once | 0, 0, 141 |
| Announced once, without the changes to hosts and gateways | 888, 529, 1,059 |

On 6bda4780, with all later changes, three quiet runs of `gray-machines.yaml --scale 0.1` passed, with boots of 58, 35 and 42, revocations of 34, **64** and 31, waits of 371, 310 and 335, and 584 to 664 moves.
One revocation figure thus misses the required 60.

## What remains

- **The revocation's p99 is the third slowest of 290 samples.** About six are due before the handover, and a write that meets the start of a stall of 50 ms takes 60. One more sample per run has both ends on the paused frontend, or
  meets a gateway that has just resumed. Three such samples will coincide in some runs, as in the one with 63.
- Most moves are hosts that a wait needs, or that have a direct rule. Without them those waits and revocations would last as long as the stall, so the goal of no move contradicts the others.
- In a fleet whose plain UDP round trip has a p99 of 100 ms, a boot crosses the network seven times, and a busy tenant's wait needs a host on nearly every machine. These changes cannot bring that to 100 and 200.
  With them, a run of 200,000 hosts had 266 for boots, 120 for revocations and 1,073 for waits, at a plain UDP p99 of 129. The largest tenant changes about seven ports a second on each machine of simulators, one of which stalled for 2 s.
  The leader kept its shards and committed in 10.9 at the median, but the harness saw 31. Its own machine, which the plain UDP probes omit, was probably slow: the median clock error was 11.6.
