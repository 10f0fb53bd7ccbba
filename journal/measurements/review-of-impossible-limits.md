# A review of the limits that were called impossible

Seven limits rested on the argument that two executions look the same to every process, while the promises demand different behavior in them. An independent reviewer tried to refute each at ec772e1f.
Two arguments fail, and five hold only for a narrower case. One design was tried in a prototype. The others were only reasoned about, and all sizes are estimates.

The brief binds packets to the versions that hosts have reported. `in_force` is Fathom's own, stronger promise. In the first two cases it is that promise, and not the brief, that forbids forwarding.

## A gateway restarts beside a lone controller: fails

The argument was that a controller without a quorum may be current, or may have been cut off just before a wait ended. The controller cannot tell, but the gateway can.
A wait that skips hosts counts every listed gateway that has not stopped, so this gateway's earlier process had published every version that such a wait put in force.

A gateway can write its positions to a file in `/dev/shm` before each publication, with its name, address and cluster. It deletes the file before it announces a stop. Its successor is verified once its replica covers those positions, whatever the source.
That is as safe as a paused process that resumes. The two objections to saved positions do not apply, because the file needs no fsync and cannot return with an old disk. The read and the peer barrier remain as the other two ways.
The same file lets a gateway start from a frontend whose registrars have failed.

A prototype of 30 lines passed the reproduction: the gateway was ready after 0.4 s and delivered 151 of 151 datagrams, instead of none. It polled its positions, so it shows that the start works, and not that it is safe.
The real change needs about 150 lines, and an extension of `spec/servers.pml` first.

The limit remains if the source is behind the file or lacks a shard, and after a graceful stop or a reboot. An fsync before each publication would cover the reboot, but would trust the disk.

## A rolled-back server starts from a removed peer: fails

The argument was that a server that crashed just before a removal reached it has the same files, peer and hosts as one that was rolled back to that moment. The hosts need not be the same.
Only the rolled-back server has confirmed the removal, and no wait skips hosts before every listed server has.

The controllers can issue the removal's baseline only after all those confirmations. A host then presents its baseline to each gateway and frontend, which refuses it if its replica lacks that removal.
After the crash no host has the baseline, so the server serves. After the rollback every host that a wait has skipped has it. This needs about 200 lines, a field in packets or probes, and a feature version.
The case takes a rollback, a removed peer that still runs, and a lost quorum together. Leaving it is reasonable, but it is then an accepted bug and not an impossibility.

## The remaining gateways lack the hosts' version: holds only if a missed change revokes or redirects traffic

Hosts hold no rules, so nobody who is left knows what such a change denies. Sending the changes to the hosts is the full fan-out that the brief excludes, and any bounded summary of them can overflow.
Delaying reports for a silent gateway does break the promise of 2 s.

The documented limit also covers changes that only add, such as an allow rule or a port with an unused address. One more number per tenant separates those: the last version that revoked or redirected anything.
A host that finds no current gateway could stamp that version, or its port's bound version if that is higher, and the destination would accept a permit from that version on. This needs about 250 lines and larger ticks. It helps only tenants that deleted and moved nothing meanwhile.

The reproduction adds a deny rule, so it would still fail. That rule is for TCP and its flow is UDP, so a finer summary could pass it without removing the limit. It may stay an expected failure.

## A deleted uplink is cut off: holds only if a former host of the address is cut off too

The uplink cannot tell its deletion from an outage, and the controllers cannot tell it from a dead one. But a host that has applied an address's release refuses that uplink's packets, and no promise demands that an address be reused.
After the deletion of an uplink that has not confirmed that it is closed, reuse can wait until each host that had the address since that uplink's last acknowledgement has reported the release, or has a confirmed fence.
That needs about 100 lines. It costs only blocked addresses, and leaves the operator's word about a fenced host as the only thing taken on trust. The brief's isolation has no exception, so this is worth building.

## A restored cluster does not know an uplink: holds only if no surviving server has recorded it

A former host of the address must be cut off too, and an open uplink must forward without a time limit. The brief demands the latter only of hosts, so a lease that is shorter than the quarantine would be another way out.
The cluster need not see the same as if the uplink had never existed, because the other uplinks saw its enrollment. They can save the enrolled names in `uplink.json`, and `--confirm-uplinks` can refuse while one is neither listed nor explicitly dismissed. That needs about 50 lines.

## An entry that panics cannot be skipped: holds only while a replica is silent

A silent replica may have applied and acknowledged the entry, so skipping it could lose a saved write. With every replica present, the argument is one of cost. Nothing needs to be built, because the brief allows refused writes and packets keep flowing.
The backoff for a tenant's panicking dry runs is a separate fix, which ec772e1f lacks.

## A NAT connection moves from a host that lost its entries: holds only if its first choice of port number was taken

The port number can be any of the block only because the host chooses it at random. If the first choice were a keyed hash of the port's ID and the connection, the new host could compute it again, in about 40 lines.
Only connections that had collided would break, and their share is about the block's occupancy for that destination. Even those could be matched by sequence numbers once the peer sends.

The checker's exemption is much wider than the argument. It covers every TCP connection with the outside that moves within 5 s of any server's fault, even one with a public address or with entries that are only late.
At ec772e1f a segment still gets a new port number after 10 s, although its entry may arrive for 10 minutes.

## Promises that have become weaker

| Promise | Weaker than | Justification |
|---|---|---|
| An uplink that restarts or regains its carrier stays closed without a quorum. | 03af52c4 | The owner decided that isolation outranks availability. |
| A wait follows the slowest gateway. | 03af52c4 | The owner accepted this with the deletion of suspension. |
| A revoked connection with the outside can continue if its only host loses the entry. | 03af52c4 | No decision names it, but nobody else knows the opener. |
| The same holds while a handoff is over 500 ms late. | 03af52c4 | There is none. The entry exists, so the host could drop these packets instead, at the cost of connections that move from a dead host. |
| A restart needs a quorum of every shard or a qualified peer, instead of any controller or peer. | 563cfc69 | There is none for a crashed gateway, as shown above. |
| A new, removed or readdressed server, or one without its `removal.json`, needs a quorum of shard 0. | 563cfc69 | No argument or decision names it. It follows from `in_force`, because no wait counts an unlisted server. |
| A gateway must have the hosts' versions, which the README states too. | 563cfc69's text, and the brief | The narrower argument above covers revoking changes. |
| An isolated frontend offloads no new flow. | 563cfc69 | The owner kept registrars, and forwarding continues. |

The README has no promise that is weaker than at 03af52c4.

## The workload of an uplink's stale restart

`public-addresses-stale-restart` now cuts the second uplink's feed instead of killing it, and differs in nothing else. The product passes it. The reviewer removed the conditions for opening an uplink, and counted the violations of isolation:

| Workload | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|---:|---:|---:|---:|
| Original | 183 | 611 | 378 | Not run |
| New | 0 | 201 | 130 | 187 |

The new workload is thus less sensitive to isolation, probably because the second uplink takes part of the traffic. It still failed in all four runs, with at least 501 violations of autonomy.
To be as strict, keep the original as well, and require of it only that isolation has no violation.

On the product, the original had 3,939 violations of delivery and autonomy, and none of isolation. The examples that were read show no new bug: no uplink is open, and every remaining gateway lacks the hosts' versions.
Two statements of the guarantees are imprecise, though. A restarted gateway keeps no state, so it is not "a gateway with that version" that returns. And the checker counts it as current, so it reports failed DNS queries that the guarantees say it excuses.
