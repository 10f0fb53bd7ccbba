# How a host checks its next hops

A flow must leave a dead or deaf gateway within 300 ms with no controller, and a direct path likewise. Periodic probes
at that pace would be 4,000,000 a second from 200,000 hosts with two gateways each, 20 times the tenant traffic, so
they were not built. Data packets carry the requests instead. The first version had one rule: request when the last
confirmation is 100 ms old, and give up 125 ms later. It was wrong in four ways.

| Found by | Problem | Change | Result |
|---|---|---|---|
| The first run with 200,000 hosts | Light flows send 0.6 packets/s, so nearly every packet was a request: 390,000 answers for 421,000 forwarded packets. | While a frontend keeps the pool current, packets more than 150 ms apart request on every 10th packet or after 15 s. | 923,000 answers for 4,692,000 forwarded packets in the next run of that size. |
| A link that drops datagrams above 1,000 bytes | The request failed, then a short probe revived the next hop. Flows through that gateway lost 2,000 of 2,000 packets, without end. | Repetitions and probes are padded to the unanswered packet's length. | 152 of 46,725 packets lost in 8 flows, then none. |
| Real TCP over a direct path that went silent | TCP sends nothing after a lost window. The first retransmission carried the request and the second fell back: stalls of 0.7 to 1.5 s. | A probe follows 60 ms after a run of 3 or more packets. | Stalls of 220 to 304 ms in 4 transfers on a shared machine. |
| Scenario tests on a loaded machine | A host that was not scheduled for 125 ms timed out a path, even one to itself. | A timeout needs a repeated request, sent at least 50 ms after the first, that is 60 ms old. | A stall of 1 s changes no path in the unit test. |

With a killed gateway among 3, flows of 100 packets/s had a longest gap of 191, 200 and 221 ms in three runs of 20,000 hosts on a
quiet machine. Those runs had controllers, and came before the last change. Scenario tests cover the case without them.

## What it costs

A sparse flow can lose up to 10 packets to a gateway that drops data but keeps its control connection; it lost one
before. A host without a current frontend still checks every sparse packet, since nobody else would tell it.

The probe's timer is postponed by each packet, so a host with one busy direct path is never woken. A host with several
scans them at most every 10 ms.

## Not built

- Counting any packet from a gateway as a confirmation. It does not show that the gateway hears this host, and most
  packets arrive from the sender's gateways, not from the receiver's.
- Padding all probes to the MTU. If the whole underlay dropped long datagrams, no standby would ever be confirmed.

## Spread

Each host uses the first two gateways of its own order. With 200,000 hosts and 12 gateways, 11 received between 473,905
and 500,678 packets. The twelfth received 93,741; the cause was not established. In the second run all 12 received between
408,347 and 467,444.

## Congestion is not a failure

The fixed timeout of 125 ms took every delay for a failure. One flow changed its path 75 times in 20 s behind a delay of 500 ms, and in a mass
start the direct flows of congested machines went to the gateways together.

| Design | Result |
|---|---|
| Fixed timeout (up to the parent of "Keep paths stable under congestion, and spread flows over source ports") | See the table below. |
| A timeout that follows the round trip, alone | Not measured alone. It cannot know of a sudden delay, so every affected flow still falls back once, at the same moment. |
| Fall back only if a gateway answers | Rejected by reasoning. When the receiver is congested, as in an incast, the gateways answer and do not help. |
| **Fall back only if the peer answers through a gateway** | Both routes share the queues of the two hosts, so a late direct answer arrives before the relayed one. |

Each relayed probe waits for the answer to the previous one, or backs off. A fixed interval of 25 ms would have sent the gateways as many packets as
the flow itself. Three consecutive answers, each after a direct probe, keep random loss from looking like a cut.

These runs used 20,000 hosts on 20 machines, `mass-start.yaml` at scale 0.1 without its incast, and one seed. One of ten simulator machines had
a delay of 300 ms for 3 s, and then all had 100 ms for 8 s. Both runs were invalid, because 2.2% and 3.0% of packets were sent late.

| | Fixed timeout | Relayed probes |
|---|---:|---:|
| Path changes, the first offloads included | 39,213 | 2,936 |
| Most changes of one flow | 51 | 3 |
| Bytes of steady flows that crossed a gateway | 4.94% | 0 |
| Lost packets | 0 | 0 |
| Boot p99, ms | 271 | 602 |

The cause of the slower boots was not established. The second run was the first on a restarted cluster. Looking for a cause also found that a delayed host reported
gateways whose answers were only late, which makes frontends resend pools. That is fixed and has a test, but the runs were not repeated.

With that fix, three alternating pairs ran on one machine of 32 cores, at scale 0.05 with a tenth of the hosts delayed by 300 ms for 8 s. The most changes of
one flow fell from 31 to 1 in each pair. The first three runs were invalid, because the machine lacked CPU time. In the others the boot p99 was 14.7 ms with the
fixed timeout, and 15.1 and 14.8 ms with relayed probes.

An earlier pair is left out of the table: a partition of one gateway was still in force during its run with the fixed timeout (21,891 changes,
against 2,926). Without added delay, the whole workload was valid and lost none of 4,995,572 packets. `delayed-host.yaml` now has one change per flow.

The cost is that a flow stays for seconds on the path to a dead host. That matters only if its VM has moved and no frontend says so, and the limit is
shorter in that case. The seeded simulation's bound on leaving a cut path had to change: it now grows with the network's delay, and restarts when a fault
loses or delays a relayed probe.

The first estimate of the round trip was the minimum of two samples. With jitter it made most answers overdue, and each caused probes. It is now
the maximum of two.

## Sparse flows and a gateway that only hosts cannot reach

A flow of 1 packet/s lost up to 10 packets. Reports alone do not fix that when no flow is busy, since nobody notices. Hosts therefore also probe
without traffic, at an interval that the frontend sets from its session count. In the full fleet that is about 16,000 probes a second. It replaces the rule that
a sparse packet asks after 15 s.

Demoting a reported gateway in the frontend would need a threshold that a few hosts cannot reach, and so would be slow. A suspicion that each
host verifies by its own probe needs only two reports.

| 20,000 hosts on 20 machines; one of three gateways cut from all hosts for 14 s; one run each | Before | After |
|---|---:|---:|
| Longest run of lost packets of 2,000 flows of 1 packet/s | 10 | 1 |
| Their lost packets, about | 800 | 235 |
| Lost packets of 100 flows of 100 packets/s, about | 750 | 700 |

A third of the flows used that gateway, so the mean outages afterwards were about 0.35 s and 0.21 s.

## Subpaths

A UDP socket cannot choose its source port per datagram, and a raw socket has no segmentation offload. Each process therefore opens up to 15 more
sockets. The header names the port for answers, so nobody reads those sockets. The writer takes the index and the ECN field from the sealed datagram,
which left the interfaces of both state machines unchanged. A simulator with more than 256 hosts lacks the descriptors and uses one port per host,
so the figures of large fleets include neither the checks per subpath nor a gateway's system call per source port.

Seed 251 of the simulation found that a new direct rule sent packets on a subpath that another rule already knew to be cut. A direct path now uses a
subpath only after it has answered.

Seed 73102063 kept a flow on a cut path for 414 ms, because its peer had just restarted and probes through the gateways had backed off to 400 ms. They
now back off to 200 ms.

## A cut between a gateway and the destination

With real guests, a host that dropped what two of three gateways sent lost all packets of some inbound flows for the whole cut (50 of 50). The source checks
only its own hop, and the gateway only changed its source port. Passing packets to any peer after a silence was rejected without building it: agents of the
first release never answer, nor do congested ones in time, and the peer may be dead. The gateway therefore first needs an answer through that peer. The
same cut now loses 5 packets in 0.4 s. Sources without subpaths, such as large simulators, cause no checks and so get no detour.

## Flows that seemed to flap

A calm full fleet reported 7 path changes of one heavy flow in a minute. I expected false timeouts. A run on one machine reproduced 5, and nearly all changes
that I read followed a new owner of the destination address, a move or a denial. The figure now counts within periods without those. With 750 heavy flows, five
times the usual share of changes aimed at flows, and 25 hosts delayed by 30 and 60 ms, one history gives 11 by the old count and 3 by the new.
The full fleet's history was not counted again.

## Seeds that the oracle rejected

Four of 42,000 fresh seeds broke the oracle's bound for leaving a cut direct path. In two, a delay fault had just produced a round trip above 300 ms, which
lengthens the timeouts as designed; a third, also under a delay fault, looks the same. In the fourth the peer had restarted without keys, so the gateways
were no better. The oracle modelled neither case, and I left it strict. The next section corrects both.

## One late answer

The timeout followed the longer of the last two round trips. In seed 91505613 one answer took 658 ms, so the timeout became 987 ms; seed 383445955 had one of
about 390 ms. After one stall of 0.8 s, a unit test used a dead gateway for 2.49 s and a cut direct path for 0.95 s. A sparse host kept such a sample until
its second next check.

| Option | Result |
|---|---|
| The shorter of two samples | Failed earlier: jitter makes most answers overdue. |
| The median of three | Not built. A stall releases the answers to a request and its repetitions together, so all three can be late. |
| **The longer of two, but at most twice the shorter; answers that were in flight together are one sample** | Both outages are below 250 ms, also after three stalls. A lasting delay is learned one round trip later. |

In seed 383448838 the oracle was wrong. The peer had restarted without keys, so it discarded the relayed probes, and the gateways were no better than the cut path.
The oracle now counts those as lost. It also became stricter: a lost relayed message postpones only the failover between its two hosts, and not that of every cut path.

## An idle host without a gateway

With a zone silent, sparse flows lost packets after more than 1.5 s. One cause was found by reading. A host that was told that its last working gateway was suspected
fell back to the gateway that had answered last, which was that one, and probed for another only with its next packet. That packet was lost, however late it came. One
earlier false suspicion suffices to leave an idle host with a single gateway. The host now probes at once; a unit test went from 32 lost packets to none.

That is not the main cause, which [was found later](../measurements/gateway-congestion.md#sparse-flows-when-a-zone-is-lost). It appears on one machine if `minGatewayCheckInterval` is raised to the full fleet's 25 s. `sparse-zone-loss.yaml` (seed 5511, still without its TCP flows and allow lists) then
lost 1 packet without an exemption at c72763b, and 13, 14 and 34 in three runs with the fix, 1.5 to 2.1 s after the second or third cut. All runs were invalid (3%, and 7 to 10%, of packets late), so
they do not show whether later code is worse. In the last run 20 losses were matched with their host's state. For 16, the host had heard nothing from its frontend, and had had no call or notice since the
cut. The other four hosts had no gateway that they knew to work.

| Option | Result |
|---|---|
| Controllers declare a gateway unresponsive after 300 ms instead of 1 s | A wrong guess: 25 losses. |
| A host probes its gateways when its frontend falls silent | Not built. The silence timeout is above 1.5 s. A shorter one needs pacing, because 66,000 hosts would probe nine gateways at once. |

## Packets for a binding that the host has not learned

A host held such a packet twice for 1 s, and then dropped it. A move during a stall of all frontends therefore lost packets between healthy
hosts. A longer single hold would strand the packets of a move that is abandoned, because the host may never learn either step. So the host
keeps returning the packet, every 4 s, until the hop count ends it after about 30 s. The number of held packets is bounded as before.

## Probes that sustain congestion

In the full fleet, traffic that started just after a bulk load congested the gateways for 10 s: each answered up to 60,000 probes a second, and plain UDP probes between the machines took seconds too.
Giving gateways all their processors changed nothing. A host whose answer was late probed all 16 subpaths, then the next gateway. Since "One late answer", each of those gateways
also kept the shortest timeout for a second round trip.

Probes in 20 s from a host with one sparse flow and 14 gateways that all answer late, in a unit test:

| Delay, ms | 100 | 300 | 900 |
|---|---:|---:|---:|
| c72763b | 17 | 45 | 49 |
| After "One late answer" (4 gateways) | 34 | 105 | 46 |
| Three other subpaths, and none if the last answer was late too | 7 | 36 | 45 |
| **And a standby's first answer sets its timeout** | 7 | 21 | 25 |

Returning to the longer of two samples gained little more, and brought back the outage of 2.5 s. The price of asking three subpaths: if most subpaths to a gateway fail, a sparse host leaves the gateway instead of the subpath.
A host without a working gateway also no longer checks its underlay out of turn, which cost up to 25 datagrams.
