# The state of load balancers, and how the checker judges them

## Problem

A load balancer selects its backends by a tag. Gateways need that set for each packet, and a backend's host needs its load balancers. Replicas have no index from tags to ports, and a tenant may have 1,000,000 ports.
A removal must bind like a revocation, and a backend's boot must not reprogram the others.

## Where the set of backends lives

Only the last option was built, so the sizes of the others are computed.

| Option | Result |
|---|---|
| Each replica derives the set from the ports' tags | No new state. But every frontend and gateway scans the tenant at each creation and each snapshot load, under the lock that packets need. |
| The load balancer's record lists its backends | One boot rewrites 2 KB for each load balancer with that tag: 130 KB with 64 of them. |
| One record per tag lists its ports | 2 KB per boot and tag. A batch that toggles tags reaches 32 MB. |
| **One record per backend lists its backend tags** | About 20 bytes per boot. Replicas index them by tag, in immutable slices. A tenant without load balancers has no table. |

`draining` fits in the padding of the port's record. A route stores a load balancer's ID where it stores a port's, since IDs are unique across kinds; a second field would have added 8 bytes to every route and subnet.

## Every change of a backend puts its port

A change that alters a port's load balancers also puts that port, unchanged. Slices, the invalidation of direct rules, hints, clearances and the history for skipped frontends all follow puts of ports, so none of them changed.
The cost is up to 256 puts when a load balancer changes. Teaching those five mechanisms a second kind of change would save the feed about 20 KB per such write, and each omission would have been a wait that returns too early.
`TestBackendsFollowTagsThroughRandomWrites` checks the invariant, and that a change of ports puts no other backend.

The records follow once per write, after its last operation. Checking each operation would refuse an `apply` that adds a backend before it removes another, and 1,000 updates of a tag would scan the tenant 1,000 times.
The tags' reference counts give the number of ports without a scan, so a refusal is immediate and the scan stops at the last backend.

`BenchmarkBalancerInLargeTenant`, with 999,255 ports, on three shared cores, in three runs:

| Writes | Time |
|---|---:|
| A port's creation and deletion, without a load balancer | 6.8 to 7.9 µs |
| The same, in a tenant with one | 8.9 to 11.6 µs |
| The same, for one of 256 backends | 12.8 to 17.8 µs |
| Deleting and creating a load balancer with 255 backends | 1.4 to 1.6 ms |
| The first creation, which scans every port (one sample) | 22 ms |

A first version of the benchmark showed 1.8 ms for the scan. It was wrong: a put makes a port the first in the tenant's list, so only the first iteration scanned.

## The checker

A question about a packet gains a backend, so verdicts, their cache and the search over versions stay as they were. A delivery asks about its receiver. A lost packet of an answered connection asks about the backend that answered.
Any other lost packet is excused if some backend explains it, except one that the fault schedule had failed 3 s earlier. The choice among backends is judged apart, in `balancing.go`.

What `workloads/load-balancers.yaml` and its fault version found:

| Finding | Outcome |
|---|---|
| An offloaded UDP flow lost all 7 s of its backend host's outage. A direct path that is silent both ways stayed for up to 10 s, "because gateways would not help". | Fixed: 1.5 s for a backend. |
| After its backend's removal, a UDP flow was unpinned for 1 s, in which an added backend took it: about 20 flows per run. | Fixed: the second counts from the pin, not from the old backend's last packet. |
| A flow that loses a backend within 1 s of getting it is still unpinned for the rest of that second: 5 flows in 3 runs. | Fixed later: [gateways release pins](load-balancers.md#late-answers). |
| A moved backend dropped the segments of other backends' connections for 5 s: 15,000 packets per run. | Fixed: it refuses them. |
| A new UDP flow lost 0.805 s of packets 5 s after a backend's host had died: once in 4 runs with the fixes above. That is the time in which a gateway that had not used the load balancer finds a silent host. | Fixed later: the gateway [waits for the first answer](backend-health.md#backends-without-an-answer). |
| The segments of a connection whose backend was removed waited up to 7.6 s at a new backend on a host without a session, and two runs missed the promised round trip. | The benchmark now excludes those samples like others that a faulty host holds. Its clients keep sending where a real one would get a reset. |
| A backend that had moved to a host without a session still got SYNs 4.5 s later, which that host held for 1.3 s. One run missed the promised round trip. | A host without a frontend that called a missing binding unhealthy was tried and reverted: one run passed, but seed 49 of `TestBalancerHistories` then moved a UDP flow to another backend. It now has [a mark that keeps pins](backend-health.md#backends-without-an-answer). |
| The checker itself took a port that moved to a failed host for one that had failed long before, and judged the segments of connections whose backend was removed. It also counted a backend's membership from the last version in force, which a dead host holds back, and so excused most of the first finding. | Corrected. |

## What remains

- The checker does not model the names of load balancers. Real guests test those.
- A lost opening is excused while any backend's rules deny it, or any backend's host has been dead for under 3 s.
- No verdict requires that heavy flows are offloaded. The report shows it: under 1% of their bytes crossed a gateway.
