# Two kinds of violations in the overload runs

[write-limit.md](../decisions/write-limit.md) has the runs.

## Waits that seemed to precede reports: the harness's clock

In three runs of fba9f6a, `WaitForVersion` seemed to answer `in_force` before some hosts had reported. Each process took the origin of its history's times from the wall
clock at its start, and `fathom-bench` assumed no offset within a local cluster. The histories were not kept, so the error of each answer is unknown. But a run logs the start of its
measured period on the wall clock and saves it on the history's clock, which gives the drift:

| Runs | Drift of the wall clock, ms/s | Simulator's start, s | Its resulting offset, ms | Violations |
|---|---|---|---|---|
| `overload-sustained` | 4.8 | 1.6 | 7.8 | 408 |
| `starved-controllers` | 5.1 | 1.5 | 7.5 | 122 |
| `starved-frontends` | 5.0 | 1.4 | 6.8 | 97 |
| 45 others, before and after | Under 1 ms in all | | | 0 |

A simulator built with an offset of 8 ms gave 321 such violations in 5 s, with the same text. A local cluster now gives every simulator its caller's clock, and the same
binary then gave none in 576 waits. Measuring the offsets, as between machines, would instead have added an error bound to every comparison.

A reading of the path from a host's save through receipts, cuts, links and claims to the answer found no early answer. That is no proof.

## Packets lost without a fault: a late move, then a denial

Three runs of `reference.yaml --scale 0.05 --change-rate 50000` lost one or two packets each. Their histories and descriptions were not kept, so **their cause is not established.**
This one was reproduced on five cores, with 14,000 changes/s at scale 0.02, of which 22% were moves and 10% aimed at active flows:

1. A port moves. The gateways know that, but the new host's frontend lags, so that host holds the port's packets.
2. More than 1 s after the send, a change deletes a port of the packet, or denies it.
3. The host returns the packet, and a gateway drops it by that version. The checker considers only the writes within 1 s of the send.

Two runs with frontends at the lowest priority lost 4 and 9 packets. Each went to a port that had moved since the flow's previous packet or was about to, and a change denied it 1.05 to 3.8 s after
its send. With a window of 6 s the checker found no violation in either history. Agents counted no drop, and gateways only denials. The packets' paths were not traced.
Nine runs with fewer moves or less starved frontends lost nothing.

The window stays, because a wider one would hide real losses near every deletion. Such a loss remains a violation, and its description now names the first later denial.

A packet's second hold lasts 4 s, also if the port has meanwhile moved on and the host never learns of it. That is the likely cause of round trips of 5.0 to 5.5 s in these runs, and it
gives a denial more time. A frontend now sends the departure of a binding that ended before it was sent, which ends that hold.
The losses themselves were not reproduced again, and a packet whose port is deleted before its host learns of it is still lost.

## Packets lost after all controllers were killed

A saturated run [lost 1,037 packets](../decisions/shared-rounds.md#not-adopted-loading-a-share-of-the-shards-first) then. **Its cause is not established,** but reading found one that needs saturation.
A gateway that lags loses its unread backlog with the links. It took itself for overloaded for another 5 s, and meanwhile asked no peer for the missing changes. It holds a packet of a later version for only 2 s.
It now asks as soon as no link offers a current shard; a unit test failed before. Two small runs that starved one or two of three gateways until the kill lost nothing, even without the fix.
