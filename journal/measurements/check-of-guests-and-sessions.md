# Check of guests and sessions

A model that wrote none of the code tested the agent's changes since 563cfc69 with real agents, namespaces, TAP devices and QEMU guests, and repeated suspicious cases with 563cfc69.

## Finds

| Find | Regression | Test |
|---|---|---|
| Two DHCP clients that start together both got the address, in 5 of 5 tries with `udhcpc`. A VM with `dhcpcd` lost it to a container that started 1 s later. | No, but it broke the new promise | `TestLeaseIsReservedWhileItsClientConfiguresIt` |
| After a restart of the agent, a guest with its address on a macvlan interface was refused its lease, because the parent interface answered ARP first. | Yes | `TestFirstARPReplyDoesNotTakeTheAddressFromAnotherInterface` |
| A DHCP request that was deferred twice was dropped. | New code | `TestUnusedLeaseGoesToTheNextDHCPClient` |
| A chained `bandwidth` plugin's egress limit had no effect. The plugin of containernetworking-plugins 1.1.1 now fails with "create ingress qdisc: file exists". | Yes | `TestCNIPluginInAChain` |
| Removing the drop filter deleted other tools' filters with the shared qdisc. | New code | `TestRemovalOfTheDropFilterKeepsTheQdiscOnlyForOtherTools` |
| **Open:** an adopted TAP device that 563cfc69 detaches after a rollback keeps the drop program. | Yes | `TestKnownIssueTAPStaysIsolatedAfterAnEarlierReleaseDetachesIt` |

[Address ownership](../decisions/address-ownership.md) and [host isolation](../decisions/host-isolation.md) have the decisions.

## What held

| Promise | What was tried | Result |
|---|---|---|
| No frame reaches the host. | A TAP device sent plain and VLAN-tagged broadcasts without pause, through an upgrade, a kill, a rollback and a second upgrade. Meanwhile qdiscs and filters changed, the link flapped and joined a bridge. Also with the unit's `NoNewPrivileges`. | 0 of about 78,000 arrived, and 5,018 of 5,018 without an agent. |
| Without tcx, the host is exposed for at most a second. | An agent with only `CAP_NET_ADMIN` and `CAP_NET_RAW` lost its qdisc. | 792 frames arrived, in about 0.2 s. |
| The isolation tests pass on older kernels. | They ran on Linux 6.1 in QEMU, after their skips were replaced. | All passed. |
| A guest keeps or regains its address. | A new MAC (lease after 0.47 s), a bridge, failover and preemption with keepalived 2.2.7, a second client during and after a restart of the agent, and a QEMU migration and its return. | 5 of 5 round trips each. |
| Debian's DHCPv6 clients are served. | dhcpcd 9.4.1, ISC dhclient 4.4.3 and WIDE dhcp6c: at first, again, and with a new MAC. | Each got its address. |
| A UDP checksum of zero is sent as 0xffff. | IPv6 in GRE between two guests. | 5 of 5. |
| A host that is cut off says so. | Cuts of all packets: both ways, to the agent, and from it. | Not ready after 2.5, 2.4 and 7.3 s. Ready within 0.6 s of the repair. |
| The same if only TCP is cut. | Both ways, and from the agent. | Ticks keep an idle host current, and it was ready for 49 s. It was not ready 2.4 s after a change, or 17 s if it could still receive. |
| A healthy host is ready. | Idle, without ticks, after a pause of 4 s, without a quorum, and without any controller. | Always ready. Without a quorum, `synchronized` was false. |
| A restart of a frontend is no overload. | 10 stops and 10 kills, about a second apart. | No gap above about 0.2 s. |

Refused segmentation and its ECN field were checked only by reading and by a mutation.

## The backoff under overload

The releases ran alternately on three cores of a shared machine. Many runs were invalid because of late packets, so they only compare builds.
The tables give `failovers.host_moves`, and the SYN segments to the frontends during a whole run.

| Workload | Figure | 563cfc69 | New |
|---|---|---|---|
| `small-fleet-starved-frontends`, 200 hosts, 19 runs | Moves: median, mean, maximum | 13, 43, 178 | 27, 69, 182 |
| The same, first 3 runs with a counter | Dials | 904, 868, 736 | 1,219, 1,057, 976 |
| The same, 8 further runs | Dials: mean, range | 924, 696 to 1,254 | 867, 637 to 1,113 |
| `starved-frontends`, 500 hosts | Moves | 44, 169, 45 | 2, 28, 50 |
| `restart-frontends`, 400 hosts | Moves | 290, 413, 480 | 426, 337, 452 |
| The same, shortened to 14 s | Dials | 2,965, 3,033, 2,982 | 3,025, 3,014, 3,051 |

The first three counts of dials suggested a herd, and eight more did not. A third build, the new one without any excuse for a short session or a refusal, made 897 dials on average,
with a median of 32 moves and a mean of 52. So the new rules cause no visible herd. The small fleet moved more often with the new build, and these runs cannot tell that from chance.

## Mutations

The tests caught 24 of 29 mutations of the isolation, ownership, checksum, ECN and session code. The other five now fail `TestOwnershipFollowsAReplacedMAC`,
`TestLateOrStaleFrontendIsStillASession` and `TestRedirectsAndRestartsOfFrontendsAreNoOverload`.
