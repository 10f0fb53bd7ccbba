# An independent check of waits with real guests, of overload, and of the upgrade

A model that wrote none of the code listed the promises below, and checked them with its own clients and checkers, on commits from cf444088 to 3d02764b.
Each process had its own network namespace. Two or more clusters shared 4 cores of a busy machine, so no latency was judged.

## Method

Eight real agents carried 12 or 16 probes, each with a sending and three receiving network namespaces. All tenants had the same addresses. Six probes shared a tenant of 12,000 ports
on 200 simulated hosts, or 2,400 in one run. A probe repeatedly changed a rule's port, removed a tag, unbound its sender, moved its receiver or exchanged two addresses.
It then called two waits at random controllers, and sent packets at once after each `in_force`, besides 75 a second. Packet sockets in the guests recorded the deliveries.
Two thirds of the probes were heavy enough for a direct rule.

Up to five faults overlapped: kills, stops, pauses, repeated stalls and partitions of each role, empty disks of controllers and agents, dead simulated hosts, and a kill of all controllers.

## Results

The first six rows count 11 runs with 592 faults, 93 suspensions of gateways and 337 changes of a shard's leader.

| Promise | Counts | Verdict |
|---|---|---|
| After `in_force`, no packet follows an earlier version. | 59,657 such answers: 17,345 in the large tenant, 4,804 with a dead host of the tenant, 1,728 beside a paused or stale frontend, and 20,164 beside such a gateway. None of 860,337 forbidden packets arrived, and no other reached a wrong guest. | Held |
| No packet reaches another tenant. | 740,561 deliveries | Held |
| A port that is in force runs on its host, also after a move to the standby frontend. | 4,441 boots on simulated hosts. Waits asked at least 461 hosts to move. | Held |
| Any other answer names the hosts that have not reported. | 1,257 answers with a dead host | Held |
| A permitted packet arrives while its hosts and gateways are healthy. | 943 of 532,796 were lost, all during a gateway's fault or cut | **One bug**, [below](#the-find) |
| Each write takes effect once. | 41,740 writes, compared with the audit log | Held |
| Under overload, a refused write is not saved, and an acknowledged one is not lost. | 3 and 5 controllers, surges of 50,000 and 60,000 streamed writes/s, 25 faults, 180 changes of leader. Of 3,554,090 writes, 1,086,151 were saved. 107,007 attempts were refused, 2,325,772 not saved and 399,850 unknown. The ports and versions were listed after a kill of all controllers. | Held |
| Writes and reads are linearizable, and reports never decrease. | An independent model: 138,851 calls, 17,833 reports, 22 faults, among them old and full disks | Held |
| A panic in shard 0 is contained. | One of the 11 runs: 13 panics, on the leader, on two or all controllers, on one or all gateways or frontends, and on every server. No process ended, no packet was lost, and writes resumed after the repair. | Held |
| Any daemon can go back to release 4 until finalization. | Two of the 11 runs upgraded every server and agent under load, rolled all back, upgraded in a random order and finalized. In the second, each agent's log was seen to hold the new record of tombstones before the rollback. No packet was lost between running hosts. | Held |
| Gateways are suspended beside agents of release 4. | Those runs continued with four such agents: 13 suspensions | Held |
| The data and backups of every release open. | Each of the four releases' own programs wrote about 12,600 resources, a backup and a real agent's state, and was killed. The new one listed the same resources from the directories and from the backup, also after finalization and another kill. The guest that the old agent had attached obeyed a new rule. | Held |

A last pass at 3d02764b repeated most trials in a shorter form, without a violation: 22,032 answers with `in_force`, 318,578 forbidden packets, and 181 of 202,113 permitted ones lost
during gateways' faults. One of its runs reported an error of the driver, which had tried to attach a sender whose port was unbound.

## The find

A host was cut from two of four gateways for 9.6 s, and a third lost its controllers. The fourth had every version and reached the host, but was still marked as slow from an earlier fault.
A detour tries only peers in the state `serving` if there is any, so it kept probing the one that was cut too. 618 packets were lost, until the cut ended.

That filter is from a time when `lagging` meant that a gateway lacked versions. A slow gateway now keeps the state for 30 to 100 s. A fix must try the other peers after the current ones,
and leave such a peer when a current one answers, because it may really lag. [The peers of a detour](../decisions/detour-peers.md) has the fix.

Other detours lost up to 16 packets at a time, as late as 6 s after a second gateway was cut from the controllers. In the two cases that were examined, a probe's steady flow lost packets for at most 0.3 s,
which the exemption for a cut gateway allows. The cause is unconfirmed.

Ten waits with a timeout of at most 30 ms answered neither `in_force` nor any pending host or gateway, mostly just after their controller's start. Release 4 does that too, and no promise forbids it.

## The checker can fail

| Change | Forbidden packets delivered |
|---|---:|
| The checker takes each write as in force before its call | 599 |
| The product ignores blocking pairs | 685 |
| The product skips a suspended gateway without the hosts' acknowledgement | 0, and 19 with a stronger fault |

The first form of that fault cut one or two hosts, and mostly after the suspension. The second cuts four, mostly before it. The unchanged product passed both.

## Wrong starts

- The history checker of release 4 reported 502 waits, because it required every host's report. It now requires what [the guarantees](../../docs/guarantees.md#2-version-reports-reports) state:
  the ports of an `in_force` version run (2,246 checked), and only a host with a fault within 5 s keeps a departed port (41).
- In two of the 11 runs the panic injector matched no site, so they count only for their other faults. The driver now requires the log line.
- The next injector panicked at every version of shard 0. The replay of the rollback then panicked too, and all controllers exited, which is a known issue. That run left no history.

## Not checked

Public addresses, DNS, load balancers, IPv6 and TCP between guests, fences, restores under load, real agents' version reports, the latency promises, and more than one machine.
