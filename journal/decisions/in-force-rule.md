# In force without every host's report

## The problem

A revocation reached packets in 12 ms at p99, but a wait took 275 to 309, and 550 to 680 once ticks came every 380 ms. It needed a claim from each host of the tenant, and a claim
needs a tick and its receipt. With 0.1% of the hosts dead, 42 to 45% of the waits never ended. A wait on a tenant of 1,000,000 ports cost 1.5 CPU seconds.

## The rule

Only a gateway or a direct rule decides a packet. A host without a claim passes if all three hold:

1. Every [listed server](server-list.md) has the version, and no frontend has an exception for the tenant below it.
2. The host is tracked: one of its latest sessions has acknowledged the baseline.
3. It is in no stale pair: two hosts without a claim that list each other. A changed port makes a host list itself.

`spec/in_force.pml` models it. Claims remain, because a cut-off gateway and cut-off hosts may be forwarding together. A wait runs both, and starts the claims after 10 ms for
a tenant of up to 128 ports, and after 100 ms plus 1 µs per port for the others.

## Results

`reference.yaml --scale 0.1 --duration 20s` on 32 quiet cores of an AMD EPYC, at commit e377bca3 with and without the rule and its publications. Two alternating pairs, which is one too few for small differences. Times are ms.

| | Claims only | With the rule |
|---|---|---|
| In force, p50 | 464, 462 | 10.0, 9.9 |
| In force, p99 | 553, 678 | 19.4, 18.7 |
| The same, largest tenant | 499, 760 | 30.9, 22.8 |
| The same, small tenants | 27.6, 28.7 | 17.9, 19.5 |
| Revocation, p99 | 12.5, 11.8 | 13.4, 11.8 |
| Cores of controllers; frontends; gateways | 1.92, 1.88; 2.03, 2.18; 0.90, 0.79 | 1.90, 1.89; 2.12, 2.14; 0.88, 0.81 |

In one run of `dead-hosts.yaml --scale 0.1`, 2 of 2,276 waits never ended, both behind a changed port on a dead host. The others had a p99 of 19.1.

`gray-machines.yaml --scale 0.1` at commit f8521858, three alternating pairs on a machine that lost CPU time to other guests: p99 1,400, 1,560 and 1,418 with claims only, and 793, 806 and 763 with
the rule; p50 519 to 585, and 24 to 67. The second run of each side failed its verdict, without a violation of the checker. One frontend pauses for up to 800 ms, and the wait follows it.

The limit is the write, one more call, and the slower of two round trips: to a quorum, and to the last frontend and its host. The write's own p99 was 9.7 and 9.2.

With 500,000 hosts on 110 frontends and 500 dead hosts, the controller's table takes 4.6 µs per evaluation, 0.6 µs per publication, and 0.23 s in batches for a new baseline
(`go test -bench . ./internal/controller/clearance`, on a shared Xeon).

## Decisions

| Question | Options | Choice |
|---|---|---|
| When to publish | After every change, at most every 5 ms: 330,000 messages/s for 110 frontends and 15 controllers. While awaited positions are open: under load some exception always is. | The controller names the tenant and version, and the frontend answers once, when that is covered. Both sides batch, to at most 20,000 messages/s per controller. |
| Which message | In the settlement's queue, 32 urgent publications would replace a stalled link's backlog by a complete settlement. | Its own message. A link merges sessions by host, so its backlog is bounded. |
| Acknowledging the baseline | An empty tick's receipt would have to wait for the disk. | One sequenced update with the pool. Baselines are rare. |
| Ordering sessions | A number from the disk and the clock can fall. A counter per process alone keeps an earlier process's rules permanently. Shard 0's index is too often equal. | A counter within a process, and between processes the sum of the acknowledged indexes. Sessions that neither orders are all counted. |
| Closed sessions | Evicting after an hour would untrack every dead host. Keeping all would publish each port change of every host that has ever moved. | Keep them, and let the controllers name the superseded ones. |
| A subnet's change on a dead host | Listing the host for any such change lets a new subnet block the tenant permanently. | Compare the digests of its ports. |
| Departures | Logging them before the answer adds a commit to most waits. | The rule logs those of responsive hosts after its answer, in batches. |
| Fenced hosts | The rule would be safe for a host that is merely isolated. | Untracked, since a fence also withdraws trust. |
| Former owners of an address | The rule could replace their check. Every `port create --wait` would then fail while any dead host of the tenant is untracked, and feature version 4 needs the code anyway. | Kept. Either test ends the wait. |

## Checks

`TestWaitHistories` evaluates the rule for every version, with late clearances, cut-off pairs, delayed Hellos and restarts, and binds every later packet to the result. It catches 22 mutants, each within 300 seeds.
The random workload alone missed 9 of them in 60 seeds: its flows seldom outlive a fault, and a frontend published only after its loops had finished. So most histories now have one steady flow,
and publish between two steps. Three more mutants survive the histories, because another part of the record lists the same rule or the histories lack their cause; unit tests catch them.

The steady flow also found a gap in the oracle. After both hosts had lost a connection's entry, it counted a late reply as the new opener only on delivery, and not when it was sent.

## What failed

- **A delayed Hello of an ended process** can replace the session of its successor. The new session therefore inherits the listed rules. It first also lost its mark until an
  acknowledgement, and the simulation found hosts that then never passed again. It now keeps the higher of the two marks. A session of a restarted agent that gets rules, and closes before any
  acknowledgement of a slice, still has none: if the agent restarts again, those rules need claims until the host returns to that frontend.
- **Untracking a host from its Hello to its first acknowledgement.** At 200,000 hosts, one starved machine with 0.9% of the hosts kept reconnecting, and 283 of 12,011 waits never ended. The earlier
  session now stands in until the later one has the baseline. This was inferred from a profile, in which the waits spent 0.1 cores on untracked hosts; it was not measured by itself.
- **Reading shard 0 after the tenant's shard.** In that run the median wait was 32 ms longer than its write, for small tenants. The two reads and the request for clearances now overlap if the
  controller has the version already. Not measured by itself either.

## What stands in the way of more

- **A wait followed the slowest listed server.** It now [skips most stalled ones](waits-past-stalled-servers.md).
- **A wait follows the slowest host with an earlier change of the tenant,** for up to 0.5 s if that removes a port, and without a limit if it adds one. With 0.9% of slow hosts, the median of a tenant with 500 changes/s was 200 ms.
  Packets would be safe without this, but a caller that waits only for its last version relies on its earlier ports.
- **An answer without `in_force` names every host that lacks a claim,** so a blocked wait still costs a lookup per host.
- A frontend that loads a snapshot untracks its disconnected hosts. Port digests could keep them tracked, as they do across a graceful restart.
