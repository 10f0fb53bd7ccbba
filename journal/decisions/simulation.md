# Deterministic simulation

The packet rules are safe only if they hold for every combination of versions at two hosts and the gateways. Tests on real processes
reach few such combinations, and cannot repeat one. `internal/harness/simulation` drives the production cores of agents, frontends and
gateways on one goroutine, in simulated time.

```sh
go test ./internal/harness/simulation                                                # 200 seeds and all mutations; 47 s on 2 cores
go test ./internal/harness/simulation -run RandomHistories -seeds 30000 -timeout 0   # a long search
go test ./internal/harness/simulation -run RandomHistories -seed 7 -seeds 1 -steps -v   # every step of one seed
```

A history has 2 to 5 hosts, 3 gateways, 2 frontends and 2 tenants with the same addresses. For 8 s it makes changes to ports, rules and
routes, sends IPv4 and IPv6 requests with replies and ICMP errors, and injects a random subset of 18 kinds of faults. The oracle has its own model of
routing and firewall rules. It sees every datagram, so a fault excuses the packets that it destroyed, not all those in a time window.

## What it found

The first 30,000 seeds (commit 978bb2d) had 10 failures. A seed gives another history after any change to the code.

| Seeds | Finding | Outcome |
|---|---|---|
| 10461, 16118, 16157, 17138, 27564 | **A revoked packet was delivered.** The underlay replays a packet to a third host, which returns it with the flag `returned`. A stale gateway keeps the flag, and the real destination skips its version check. The design had assumed that only the destination returns a packet. | Fixed: a host clears a destination binding that it does not have, so the gateway clears the flag. |
| 15190 | **Replies were lost after address reuse.** A packet marked as a reply to an address's old owner reached the new owner, whose host recorded the connection as its own, and marked none of its answers. | Fixed: the mark counts only if it names the receiving port. |
| 23453 | Tombstones were not saved. After a restart, a packet for a port that has left is held for 1 s instead of returned, and is lost if the gateway still lags then. | They are saved with the ports. The oracle still exempts such a packet if a crash before the save or a rolled-back disk erased the tombstone. |
| 1075, 5251, 13279 | A host stopped while it held a packet. The oracle had assumed that only packets for new bindings are held. | The oracle now records which hosts have a packet. |

After that, 30,000 seeds had no failure: 10.4 million writes, 7.9 million version reports, 775,000 path changes and 147 million packets. Of 39.9 million
deliveries, 8.6 million were direct, 5.6 million were routed, and 1.1 million were permitted only as replies. Delivery was required for 20.7 million
packets. The run took 588 s on four threads of a shared machine.

Two behaviours looked like bugs in early runs, and the oracle now models them:

- Connections are picked up mid-stream. If both ends have lost their entries and the server sends first, it becomes the opener.
- A confirmation names no request. One that was delayed past the failure of a direct path confirms that path again, until the next timeout.

## Does it catch anything?

`TestRemovedCheckIsCaught` removes 35 checks, one at a time: those of the source host, the gateway and the destination host, returns and holds,
replies, routes, and version reports. Each mutant must break the promise that its check protects, on a seed that passes without it. All 35 were
caught: 25 within 10 seeds, and the last at seed 260.

Switches in production code were rejected, because a switch that disables isolation should not ship. A build for each mutant would take minutes. One
`go test -overlay` build has all mutations, each behind an environment variable. The cost is that a mutation is a source fragment: whoever rewrites
a check must update it, and the test says so.

Uniformly random faults were not enough:

| Mutation | First failing seed, with earlier generators | Change | Afterwards |
|---|---|---|---:|
| A stale gateway does not pass packets to a peer | 140 to 947 | Random gateway addresses, which decide the hosts' preference, and a fault that stalls one gateway for 3 s | 8 |
| A gateway keeps `returned` for a new destination | 528, 920, and twice none in 90 s | A fault that changes an offloaded flow's destination twice, with the gateways stalled in between | 17 |
| The destination ignores `returned` | 756, and once none in 1,400 | Bursts of writes, and equal lag on all gateways | 106 |

Two mutants mostly cost extra hops or delay, and random histories did not reliably turn that into a broken promise: a gateway that does not write its version,
and a host without tombstones. The oracle checks those two steps directly, under the name `protocol`.

## Not covered

Raft, the feed, sockets and the shells around the cores are replaced by queues, so draining the receive queue is not exercised. Nor are fragments, key
rotation, new epochs, overload, `WaitForVersion`, the size limits of holds and returns, or the time to leave a dead gateway. No mutation removes the hop limit.
