# Public addresses and NAT

Status: built. [The manual](../../docs/public-addresses.md) has the behavior, and [the second packet format](packet-format-2.md) the header.

## Problem

Tenants need the outside without running a router VM. Three properties of the product must survive: a gateway keeps no per-flow state, so any one serves any packet;
no packet crosses tenants, even when an address changes its owner and some gateway is stale; and a tenant that uses none of this pays nothing.

## Where a connection's state lives

| Option | Result |
|---|---|
| Kernel NAT on the gateways | A lost gateway breaks its connections, or every mapping must be replicated before its first packet. Inbound routing must be symmetric. Rejected. |
| Hosts rewrite outbound packets | A host would need routes, to know which packets leave the tenant. Rejected: a host knows only its ports. |
| **A static block of ports per port; the host proposes a port in the header; the uplink rewrites** | Chosen. A mapping is 2 bytes of the connection entry, so it is saved, handed over in a move and expired by code that existed. The inbound direction needs only the block table. |

The outside is a forwarding port without rules and without a connection table. The stateful firewall for it is the conditional delivery that such a port already gets.
Mappings are in a table of their own, so a port in a replica has not grown; the session's port message has one more pointer.

## Who owns an address

An address is unique in the cluster, so shard 0 allocates it. Its name, quota and port belong to the tenant's shard.

| Option | Result |
|---|---|
| The address is a resource of shard 0 | `apply` and Terraform could not create it atomically with its port, or with a new tenant. Rejected. |
| Two commits, each failure undone by its caller | Deletion, a deleted tenant, a failed write and a crashed controller each need a path. Rejected. |
| **Two commits, and one reconciler that releases every reservation that no tenant holds** | Chosen. It first saves a barrier in the tenant's shard, so a delayed write has either taken its reservation or fails. A dry run precedes the reservation, so invalid writes and retries use no address. |

A packet passes only if the tenant's mapping and shard 0's reservation have the same ID. A released address becomes free when every enrolled uplink has saved a registry version with the release, and has
flushed its packets. A restarted uplink opens only [after a read of shard 0](../bugs/outside/deleted-uplink-opened-with-stale-state.md). Quarantine is for the outside's caches and logs; isolation does not depend on it.

## Holes that were closed

| Hole | Fix |
|---|---|
| A tenant creates and deletes addresses until the whole pool is in quarantine. | At twice its quota it gets its own released addresses. |
| UDP never closes, so 1,024 ports and a 2 min timeout allow 8 DNS queries/s. | An answered query counts as closed when the block is full. |
| A segment without a mapping is dropped, so a connection whose entry was evicted hangs. | It gets a new port and a reset, except for 10 s after the port's arrival, when its entry may be in transit. |
| A UDP flow that the outside opened got no NAT port after the port lost its public address, because each packet was a reply. The simulation found this in 3 of 3,500 seeds. | The port becomes the opener with its next datagram, so the egress rules judge it. |
| An ICMP error's source is unchecked, and could match `internal`. | An error is always conditional on the quoted connection. |
| Gateways learn of a dead uplink from the controllers, which may be gone. | They probe each other every 100 ms. |
| A router spreads the fragments of one datagram over the uplinks. | Uplinks pass fragments to one owner, by rendezvous hashing. Its table is the only packet state: 16 MiB, for 2 s. |
| A lagging uplink passes a packet to a peer that has the version but no uplink, which passes it back, up to the hop limit. The simulation found this in 3 of 200 seeds. | The peer tries the next uplink. From the fourth hop on, the packet waits for its version. |
| Tenants reach the routing daemon's sockets in the uplink's namespace. | A routing rule skips the local table for the device. It needs no nftables. |
| A restore forgets a later uplink, which then never acknowledges a release. | Pools are `unconfirmed` until the operator confirms the list. |
| A restore returns an address to its former tenant, while an uplink of the earlier epoch serves the later one. | A pool carries no packets until it is confirmed and every uplink has acknowledged that. Comparing the backup's age with the quarantine was rejected: the discarded history may have shortened the quarantine or deleted the pool. |

## Speed

`BenchmarkOutsideIperf` runs one TCP stream, with the whole cluster and both ends on 3 cores of a shared machine, for 6 s per case. Figures are Gbit/s.

| Uplink device | Two guests through a gateway | Address, outbound | Address, inbound | NAT, outbound | NAT, inbound |
|---|---:|---:|---:|---:|---:|
| One system call per packet | 4.1 | 1.9 | 3.1 | 1.6 | 2.7 |
| **With segmentation offload** | 3.8 | 4.5 | 4.2 | 4.5 | 4.2 |

A write to a TUN device runs the whole forwarding path, so the outbound direction gains most. The uplink shares the agent's code for this, in `internal/network/virtio`.
Small packets still cost one system call each. AF_XDP would avoid that, but would have to replace the namespace's neighbor table and ICMP.

A tenant without these resources pays a few branches. Before and after the packet path's changes, the best of repeated runs differed by 1% for a gateway's forwarder (754 and 761 ns per packet),
and by −6% to +5% for the cases of the agent's `BenchmarkMachine`, which is this machine's noise.

`BenchmarkNewPublicAddress`: 50 ms on average and 60 ms at most in 50 runs, from the start of `public-address create`, over `port update`, to a connection from the outside.

[The manual](../../docs/performance.md#public-addresses-and-nat) has later figures beside nftables. A stream through a public address has 1.2 times the rate of one between guests,
because it crosses one agent instead of two.

### Reuse of a NAT port

The worst gap was a client with short connections to one server: 2,873 per second through a NAT, and 9,006 through a public address. Its block is always full of closed connections,
which the server has in `TIME_WAIT`. The guest offsets timestamps and sequence numbers at random for each private port, so 47% of the SYNs looked old, and needed a RST and a second SYN.

| Option | Result |
|---|---|
| Wait for the server's 60 s | 17 connections/s per block and server. Rejected. |
| Shift timestamps and sequence numbers in the host | Every segment, SACK block and quote would be rewritten, and the offsets saved and handed over. Rejected. |
| **Among the closed connections, take one whose values precede the SYN's** | Chosen. A quarter qualify, so the search ends after 32 ports instead of 1,024. It stores 8 bytes per mapping, and changes no packet. |

Together that gave 8,261 connections/s in the same session, and no second SYN; the two effects were not measured apart. The search now takes about 4% of the busy CPU time, and the rest of the profile is flat.
The first version failed again once the connection table was full, because eviction began with the newest closed entry, which has a port. It now prefers one without.

## Deleting with the references in Terraform

Terraform deletes a resource before it updates those that referred to it, so the deletion waited for an update that waited for the deletion.

| Option | Result |
|---|---|
| The deletion removes every reference | A new label, or a port outside the configuration, would silently lose an address that cannot be had again. Rejected. |
| Report success, and delete after the update | A failure leaves an address that no state lists. Rejected. |
| **The deletion's plan collects the plans of the referrers, and its write removes only the references that those remove** | Chosen. It waits up to 15 s for them, and otherwise fails as before. |

## What remains

- After a restore or recovery, a pool carries no packets until it is confirmed, even if no release was lost.
- A reused port can still need a second SYN after an agent's restart or a move, which forget the timestamps, or if few connections are closed.
- nftables is 5.5 times as fast for a stream, and 2.4 times for connections. Both gaps are those of the gateway path between guests.
- [The benchmark's checker](checking-the-outside.md) lists its own gaps. `TestOutsideHistories` has UDP only, and models the reconciler and the uplink's file instead of running them.
