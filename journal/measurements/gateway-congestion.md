# Liveness checks must not sustain congestion

On 12 gateways of two vCPUs, the full fleet [lost 2 million of 8 million packets](fleet-with-ticks.md#80-cores), while the gateways answered eight probes for each tenant packet.
[Two earlier changes](../decisions/liveness.md#probes-that-sustain-congestion) had only halved the probes of one host, which I had taken for enough.

## A model of the fleet

`TestProbesDoNotSustainCongestionOfGateways` runs 2,000 real agent cores against 12 queues that sparse traffic fills by half, and stalls the queues. It reproduced the
collapse at once. Cells are the seconds of congestion after the stall; "never" means that it lasted to the end, 27 s or more. Each column adds to the previous one.

| Stall | Before | One candidate at a time | Budget | Long timeout for sparse packets |
|---|---|---|---|---|
| 0.5 s | never | 0.9 | 0.9 | 0.6 |
| 0.5 s, hosts with 16 subpaths | never | never | 2.6 | 1.0 |
| 0.2 s, at the hosts' first packets | not run | not run | 5.5 | 0 |
| 3 s | never | never | 7.2 | 7.0 |
| 3 s, 16 subpaths | never | never | 9.3 | 9.0 |
| 0.5 s, then four gateways suspected | never | 7.7 | 7.7 | 4.0 |
| 0.5 s, without a frontend | never | never | 7.7 | 7.7 |

- A host that had marked its gateways as failed sent four probes with each sparse packet. Answers older than 2 s do not count, so beyond that delay no host ever recovered.
  The load without any answer must therefore fit the gateways, which only a budget ensures: six probes, refilled by a timely answer, and otherwise one for ten packets.
- The budget replaced the backoff of candidate probes, its restarts, and the seeding of a standby's round trip. A host now compares one other subpath, not three.
  Relayed probes still compare all: without that, a host with 15 of 16 subpaths cut left a working gateway.
- With standbys asked before suspected gateways, the fourth scenario took 27 s, because hosts did not return to the idle gateways. A suspected one is now asked first, unless the host has none that works.

## A sixth of the fleet on real machines

33,400 hosts on 3 frontends and 2 gateways of two vCPUs, so each had the load that it has among 18 and 12. One tenant raised the feed to 5,000 changes/s. One run of 30 s each, with 100 samples of boots;
other roles also changed between the rows.

| Build | Boot p99 | Round trip p99 | Dropped by the gateways' devices | Verdict |
|---|---:|---:|---:|---|
| With the budget | 565 | 518 | 4,743 | Failed |
| Hosts avoid only a lasting lag | 110 | 84 | 1,530 | Failed: 568 lost packets |
| Long timeout for sparse packets | 103 | 39 | 0 | Passed |

In the first row one gateway carried everything for up to 20 s, while the other was idle. A stall of 100 ms had marked it as lagging, with a hold time that doubled. By the time that hosts have moved, such a stall
is over. A gateway is now avoided after 1 s of lag, and the doubling is gone. The stable position still leaves it out after 100 ms.

In the second row, each gateway got 12,000 to 15,000 probes a second for the first 5 s of traffic, and under 500 afterwards. Every host's first packet to a gateway is a request, and each late answer caused about three probes.
Not requesting with the first packet was rejected: it is how a host finds a subpath that has always been cut.

An earlier run is left out. It kept the reference's 3,600 sampled changes, whose probing flows then loaded each gateway 15 times as much as in the full fleet.

## Sparse flows when a zone is lost

`sparse-zone-loss.yaml` lost packets 1.5 to 2.1 s after its second or third cut. A log of every host's gateway states showed one cause, and reading another.

| Cause | Change |
|---|---|
| A host whose frontend was in the lost zone heard of no dead gateway until it had moved. Its own check was limited to one in 30 s, and made all hosts of late frontends probe within 0.5 s. | The pool names the gateways in the frontend's zone, and the host suspects them when the frontend falls silent. The check is spread over a sixteenth of the check interval. |
| After a zone's return, idle hosts kept its gateways marked as failed, and used a fourth one. Frontends delay the news about all but three. | Such a host checks at once, and each timely answer lets it ask the next candidate. |

With only the first change, one of four runs still lost two packets. With both, the last host left a dead gateway about 0.5 s after the second and the third cut of one run.

## A gateway that is cut from all but the hosts

Waiting 1 s before hosts avoid a gateway made `faulty-gateway.yaml` lose 841 packets, and raised that fault's boot p99 to 846 ms: such a gateway reaches no peer either. A silent gateway is therefore still avoided at once.
That was not enough. Three such cuts of 3 s at scale 0.01 lost 51 packets, and 79 before any of these changes, because packets of a newer version reach the gateway before hosts have left it.
A gateway whose peers do not answer now returns a held packet to its sender after 0.5 s, which passes it to its other gateway. The same run then lost none.

## Suspicions that cause suspicions

With all of the above, the full fleet on 80 cores still collapsed (596f910, one run, verdict not computed). In 280 s the gateways answered 55.6 million requests, received 3.7 million tenant packets and
dropped 68 million datagrams. Frontends announced 6,328 suspicions, each to 11,100 hosts. My model had no frontend that acts on reports, and the sixth of the fleet had only two gateways, so neither had this cycle:
a delay of 125 ms is reported, all hosts leave that gateway and probe others, and those are delayed in turn. The immediate check that I had added for a zone's return made it run even without traffic.

`many-gateways.yaml` has one such frontend and all 12 gateways. [gateway-congestion.sh](gateway-congestion.sh) limits each to 1,250 datagrams/s, which tenants' packets use by half, as in that fleet.
One run each on 12 cores; the first was invalid, with 5.6% of its packets late.

| Build | Gateways paused for 0.7 s | Suspicions | Answers, thousands | Round trip p50, p99 | Violations |
|---|---|---:|---:|---|---:|
| 596f910 | no | 51 | 431 | 975, 2,072 | 31,450 |
| Checks after a suspicion spread, once per check interval | no | 63 | 209 | 281, 1,524 | 1,047 |
| That, without any suspicions (not kept: sparse flows need them) | no | 0 | 81 | 3, 176 | 0 |
| That, with a report only after 0.5 s of silence; prototype | no | 0 | 77 | 3, 94 | 0 |
| The same | yes | 0 | 98 | 6, 223 | 17 |
| The same after 0.3 s (not kept) | yes | 57 | 197 | 158, 1,048 | 0 |
| **After 0.5 s; kept** | yes | 0 | 96 | 7, 137 | 0 |

The run with 17 lost packets counted 433 sends that failed with a full buffer; the packets were not traced singly. The report delay was not measured without the spread checks.
A limit on the rate of suspicions was rejected on paper: false ones would use it up, and delay a true one by seconds.

The cost falls on sparse flows of a gateway that only hosts cannot reach, since controllers announce other failures. In four runs each of `sparse-gateway-loss.yaml`, about 100 affected flows of 1 packet/s lost
55 to 69 packets instead of 21 to 27, and none more than one. In a fifth pair, on cores shared with another run, one flow lost three with the change, which is unexplained. Busy flows leave as before.
**The full fleet has not run with these two changes.**

## Later runs on one machine

One valid run each of bf333eb on 32 idle cores lost no packet. The losses on several machines were therefore not reproduced, and nothing was changed for them.

| Workload | Seed | p99 of boots and round trips, ms |
|---|---|---|
| `many-gateways.yaml` at 1,250 datagrams/s; no suspicion, 76,000 answers | 81474942 | 44, 234 |
| `mass-start.yaml --scale 0.1` | 744004060 | 22, 6 |
| `reference.yaml --scale 0.1 --duration 30s` with the simulators' `--rack-count 312` | 541052198 | 16, 6 |
