# A saturated machine gets fewer messages

## Problem

At 200,000 hosts, one simulator whose machine lacked CPU time needed 9.6 s to fail over from a silent zone, and [failed the run](waits-past-stalled-servers.md). On such machines a packet costs about three times the
computing that it causes, so the model here is a limit on packets. `saturated-simulator-zone-loss.yaml` puts 800 hosts behind one queue for both directions, which drains about as fast as they need, and pauses a zone.

Without a limit, those hosts exchange about 9,500 packets a second:

| Kind | Packets a second | Least possible |
|---|---:|---:|
| Ticks and receipts | 6,700 | 4,200 without relaying; 2,100 at half the rate |
| Tenant packets | 1,800 | The same |
| Checks of gateways | 800 | |
| TCP | 100 | |

The zone's failure adds about 7,500 packets. A failover needs five: a hint and its receipt, `Hello`, the slice and a report. It takes about 15 with the two probes, TCP's acknowledgements and the close, and as many again for
the next standby. That burst is under a second of the steady load, so **the failover was not the cost. The reaction to the delay was.** The burst made a queue of over 380 ms, and then:

1. Each missed tick added an update on TCP, which the kernel repeated up to six times into the same queue.
2. After three, the frontend withheld ticks, so hosts probed it, and then their standbys.
3. The standby's timeout was 1 s and a dial's 0.9 s. Hosts closed working standbys, and then dialed forever: 2,000 SYN packets a second.
4. Hosts timed out live gateways and reported them, which made every host probe.

The load stayed above the capacity for the remaining minute of the run.

## Options

One run each, on five shared cores. Rows add to those above them.

| Design | Limit, packets/s | Violations | Slowest version, s |
|---|---:|---:|---:|
| Unchanged | 10,500 | 5,176 | never |
| Late hosts relay nothing and get every second tick; timeouts follow the round trip | 10,500 | 2,611 | never |
| A missing receipt is presumed late during a failover, and after late ones | 10,500 | 1,344 | 14.7 |
| The same with a fifth of the boot probes, which is the full fleet's share | 9,500 | 0 | 6.9 |
| A standby that has just sent a hint gets 4 s; late hosts' reports of gateways are ignored | 9,500 | 1; 0 | 6.6; 2.3 |
| Unchanged, with those probes | 9,500 | 3,403 | 57 |
| The last design without `TCP_THIN_LINEAR_TIMEOUTS` | 9,500 | 0 | 7.4 |

The first step alone was not enough, because a sudden queue makes receipts missing before it makes them late. The parts of a row were not measured apart. Without the socket option there were as many retransmissions, so it stays.
The slowest hosts were probably those without a standby, whose dial takes four round trips of up to 2 s.

A member is compared with its own bundle, not with a clock. A frontend that is slow itself thus finds no host late, and a whole slow rack is found only by the hosts' round trips to gateways. The tick tells the host its delay, less
the host's own time for the save, which gives it a fresh round trip without a packet.

At 200,000 hosts, on noisier machines than before, all hosts were then connected after 1.7 s, and the worst 10 s had a p99 of 452 ms for boots and 410 for revocations. That run was invalid, because 1.1% of the packets were late.

## The lost packets

| Candidate | Finding |
|---|---|
| A gateway's detour through a paused peer | Impossible in those runs: a simulator of over 256 hosts has one source port, and gateways then check no path. A detour whose confirmation is 1.5 s old now takes both ways all the same. |
| A sparse source that still used a paused gateway | **Seen twice** in the later run, by the gateways' record of expired packets. Both hosts had been redirected 0.1 s before the fault, so they had had no tick, and their standbys watched their former frontends. They noticed the silence after 1.75 s. |
| Delay alone | Seen in the workload above. A slow host returns a packet seconds late, and by then a change denies it. The first run's packet and five of a later one fit this: each had a denial 2 to 5 s after its send, and a host on a machine that stalled. |

For the second, a host now keeps a copy of sparse packets from 1.17 s after its frontend's last message, whatever its other timeouts are. After a redirect it tells its standby at once, or dials one within half the standby delay instead of
two to four times that.

## The last hosts to leave a silent zone

In that run the median host moved after 0.6 s, but the last ones of five frontends after 4.2 to 6.1 s, and each blocked the waits of large tenants. The one that I could trace had been redirected 2 s before the fault. Their times
fit the last resort at 2.25 s, or a dead standby's timeout, followed by the handshake timeout of 3 s. A paused frontend accepts connections, and a host that is slow or whose frontend has reported lag dialed no second one beside it.
That is inferred: the hosts' attempts were not logged. Such a dial now has its hedges too, a second apart, and the first two avoid the silent frontend's zone.

## Dead standbys

Nobody reads a standby connection between its probes, a minute apart. A new list of frontends would cost every host a message, in the middle of a failover. Ticks instead name a frontend that has been unresponsive for 1.5 s, in the
list of suspected gateways, which earlier agents compare with gateways only. Slowness lasts for minutes, so it travels in the list, with the next message that the host gets anyway.

## What stands in the way of more

- A machine that stalls for 3.6 s without warning still gets one update per host on TCP, because a host whose ticks are blocked must have its versions within a second. The kernel's repetitions and acknowledgements then overflow
  the device: 42,069 drops on one simulator. Only a session without TCP would avoid that.
- Ticks are 70% of a simulator's packets, and half of those are the relay's hop. Answering only every second tick would delay the reports that the version figure measures.
- In `simulator-flush.yaml`, letting dials and probes wait for the device lowered its drops, with the start, from 9,368 and 11,019 to between 1,677 and 8,249 in eight runs. The rest is the kernel's.
