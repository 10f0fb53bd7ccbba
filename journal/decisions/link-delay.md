# Traffic does not grow with a link's delay

This amends [liveness](liveness.md), [underlay faults](underlay-faults.md), [saturated hosts](saturated-hosts.md) and [hints](standby-hints.md).

## Problem

An independent tester put 1,500 simulated hosts behind one link that they used to 45%, and stalled it once for 1 s. The queue was still 5 s long 40 s later. At a round trip of 2 s, Fathom added 17,400 packets a second
instead of 2,800. Four earlier decisions had each removed one such loop by a limit or a longer timeout, and each left the next sender to grow.

## The rule

Queues are FIFO. If a later request has been answered, the link is not delaying the answer to an earlier one. That needs no timer and no estimate, so it also holds in the first second of a stall.
**A peer is blamed only on such evidence.** Without it, nothing times out and nothing is repeated. Estimates of the round trip only save the probes that would get the evidence.

| Sender | How it grew | Now |
|---|---|---|
| Gateway probes, and failovers between gateways | Timeouts ended at 1 s, and answers after 2 s were ignored | Frozen while the link is silent; then 1.5 times the link's round trip |
| Requests in sparse packets | One per packet while a tick was late | The same, but one at a time per subpath, and lateness is relative to the round trip |
| Copies of tenants' packets | Resent when their gateway timed out | No timeout, so no copy |
| Direct probes, and those through gateways | A request every 12 ms; no confirmation above 2 s | Frozen likewise; after a timeout no denser than on a working path |
| Underlay checks | 8 datagrams in 1.5 s, a false fault, and a refund for its end | Frozen likewise, and spaced by the round trip. Only a check that was requested after the fault is refunded. |
| Name queries | 8 attempts | No repetition while the link is silent |
| Probes of the frontend and the standby, dials, handshakes, and TCP's repetitions of them | About 30 packets per host and stall | Only after a gateway's answer, or a hint that names the frontend |
| Standby checks | Closed after 8 s, then dials | Postponed while the link is silent; 20 s |
| Versions and heartbeats on TCP | To every host after one missed receipt | To one witness per group, in the 1st, 3rd, 9th and 27th interval |
| Session timeouts and resynchronizations | Followed from that TCP traffic | None in the runs below. The timeout of 15 s is unchanged. |
| Hints | 6 attempts and 6 receipts | 10 repetitions per block of addresses after its last prompt receipt |
| Gateways' checks and detour probes | 3 probes per 200 ms and host | They follow the host's round trip, and slow down once all peers have been tried |
| Gateways' queries of backends | One per round | They follow the host's round trip |
| Ticks, relays and receipts | Constant | A slow group gets no single tick without a wait. This pays for TCP's first repetitions. |
| Returned packets, reports | Not measurably | Unchanged |
| Fence queries | Three per 2 s of traffic while the frontend is silent | Unchanged, because a fence must not wait for the link |

## Options

| Option | Why not, or why |
|---|---|
| One estimate for all timeouts, alone | It is unknown when it is needed most. An idle host of the full fleet has a sample every 25 to 100 s. |
| One token bucket for all that a host sends | The kernel repeats a TCP segment up to six times, and Linux only lets a socket lower its minimum timeout. A bucket that allows one failover therefore allows the storm. It remains for gateway probes. |
| The frontend tells each host its absolute round trip | In a zone's failover the frontends are the slow side, and hosts would then wait longer for dead gateways. A tick only says that the link is prompt. |
| Any arriving message as evidence | After a stall the ticks arrive first, while the answers are still in both queues. |
| **An answer to a later request** | One datagram and one round trip before a failover, and none if a hint names the frontend. |

## Results

`fathom-bench link`, 1,500 hosts, packets that Fathom adds per second in the 20 to 25 s after a sudden change. One run each on shared cores; rows add to those above them.

| Build | 0 s | 2 s | 10 s |
|---|---:|---:|---:|
| Release 5 | 2,780 | 17,380 | |
| Evidence on hosts and frontends | 2,870 | 4,530 | |
| A late tick also counts, and a second one does not end the silence | 3,110 | 3,900 | 9,890 |
| A further gap in the ticks renews the silence | 2,880 | 3,650 | 5,410 |
| A witness counts only if no receipt came meanwhile; probes replace routine checks; the search waits too | 2,790 | 3,230 | 4,180 |
| Standby checks wait | 2,780 | 2,920 | 2,700 |

At 4 s the kernel's repetitions were the largest part. Rarer checks of a slow link's connections lowered the mean from 3,500 and 3,460 to 3,040 and 3,170. The rest repeats the updates of ports, once per connection.
Stalls of 1, 2 and 3 s on a link of 6,000 packets a second all drained, and the link dropped nothing. The few lost packets were those of ports that were deleted while the packet was queued.

## Servers that have really failed

The two builds ran beside each other on six cores of a busy machine, so most verdicts failed for both. No run had a violation. The times are from the fault until the median and the last host of a frontend had left, in seconds.

| Workload and scale | Release 5 | Now |
|---|---|---|
| `failover.yaml`, 0.005 | 0.06, 0.10; gateway's gap 17 ms | 0.03, 0.05; 22 ms |
| `frontend-failover.yaml`, 0.005; run separately | 0.55, 0.59 | 0.46, 0.50 |
| `silent-zone.yaml`, 0.1, seed 1 | 0.51, 2.05 | 0.55, 1.52 |
| The same, seed 2 | 0.51, 0.58 | 0.49, 0.50 |
| The same, seed 7; run separately | 0.56, 0.61 | 0.51, 1.38 |
| `sparse-zone-loss.yaml`, 0.4 | 0.49, 1.52; 99 excused losses | 0.62, 1.54; 122 |

The last hosts are probably those whose standby has failed too, which depends on the run's addresses.

## A starved machine

Its hosts answer in any order, and its relays hold ticks for seconds, so the rule's premise fails. With 2% of the CPU time, 1,500 hosts added 7,790 and 7,390 packets a second, against 2,800.

| Change; rows add to those above them | Added packets a second |
|---|---:|
| A receipt is missed only after twice the host's own last round trip | 6,210 |
| The longest recent round trip instead; a slow host suspects its frontend's zone only after a hint | 3,320; 5,570 |

What remains is a few probes and three fence queries for each gap in the ticks. A hard limit on those probes was not built: it would keep a starved host from resending a packet in a zone's failure.

## The traffic without a delay

Nothing was removed, because each large kind buys a published figure.

| Kind, of 2,800 packets a second | Option | Finding |
|---|---|---|
| Small tenants' single ticks and their receipts: 1,550 | Send them only for waits (`maxSmallTenantPortCount` of -1) | Three pairs: 2,740, 2,680 and 2,780 fell to 1,220, 1,360 and 1,180. Waits and the version p99 were unchanged, and the version median rose from 80 to 115 ms to 200 to 245. They are a third of a frontend's packets in the full fleet, but only 4% of a simulator's. |
| Routine checks of gateways: 430 | Skip one after a recent answer to data | Not built: about 0.4% of a simulator's packets in the full fleet, by calculation |
| Bundles and their receipts: 300 | Fewer, later datagrams of receipts | Not built: waits in a zone's failure have no margin for it |

## Wrong guesses

- I suspected the frontend's zone at once, as before. That reset the gateway's state, so its late answers confirmed nothing, and its packets were sent twice. Flows now only avoid it until the link has answered.
- The second probe of the link first came after 250 ms. When the first went to a gateway that had failed too, a boot took that much longer.
- A hint only ended the current silence. The next overdue tick started another.
- A host that had never had an answer waited 15 s for one.
- In a run of 10,800 hosts, some stayed on a paused frontend for 12 s. By reading, their round trips dated from a starved start, and doubled into the probe's timeout. That was not reproduced; such samples now end with the next prompt tick.

## What remains

- The worst second after a sudden delay has 5,000 to 7,500 packets, and up to 9,800 while a stalled queue drains, against 4,100 without it. The mean of the first 30 s is up to 10% higher at a round trip of 4 s. A host cannot tell a stall from a failure without asking, so this is a constant of two or three probes.
- One busy direct flow sends about 150 probes and requests in the first second of a delay that is too short to make a tick late.
- Probes of gateways alone [delayed some failovers](../bugs/sessions/silent-link-delays-failover.md). The fix costs about one more probe per host and long stall.
- After a host has been paused, its frontend excuses missing receipts for twice that time, until prompt ones have reduced the estimate. If its ticks are lost just then, a pause of 6 s delays its versions by 10.5 s, against 3.2 s without that allowance. An independent tester found this, and it is a known issue. Forgetting the estimate sooner would probably cost what the starved machine has gained, and was not tried.
