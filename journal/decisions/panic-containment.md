# Containing a bad record or packet in frontends and gateways

Every replica applies the same records. A panic in one tenant's change would have ended all frontends and gateways within milliseconds, and each again when it loaded its snapshot.
No such bug is known; the tests inject one at twelve sites. The injector is set only from test files.

## A change or a snapshot

| Option | Result |
|---|---|
| Recover and skip the record | The tenant keeps an old or half-changed state while the server acknowledges later positions: a wrong answer. |
| Recover and roll the change back | The same, and the undo log runs the code that has just failed. |
| Stop following the shard | It harms every tenant of the shard, and stops the stable position. |
| **Drop the tenant's state, and treat it as not yet known** | Chosen |

"Not yet known" needed no new code on the packet path. A gateway already holds such a packet and passes it to a peer that has the version, so a failure on one gateway loses nothing.
A frontend is told of a deletion, which withdraws the ports and direct rules by a tested path. Keeping the ports frozen would be gentler, but every claim of the frontend
would then need an exception. Only the listed rules of dead hosts survive that deletion, because the tenant may return.

A shard's tenants share one port table. A flag shows whether the panic interrupted an insertion or a removal, and only then are the indexes rebuilt from the records, under the write lock.
An error of a tenant's content in a snapshot is treated like a panic, since it would repeat in every snapshot too. Content of a later release still stops the server.

A snapshot does not repeat the change that failed, so the server loads one after 1 to 2 s. That delays the shard's other tenants, so the delay doubles, and a tenant that fails in the snapshot too
is tried again only after it has changed. A peer's snapshot marks a quarantined tenant with version 0. The previous release would read that as an empty tenant, so such a snapshot is refused until the server list is active.

## Waits

The server keeps acknowledging positions, for the other tenants' sake. It lists its failures in the same request, read after the positions, and a wait checks the list after it has seen the positions.
That is enough for a gateway, but a frontend's repair does not yet give the hosts their ports.

| Option for frontends | Result |
|---|---|
| List a failure for 3 s after its repair | A false `in_force` with a paused host. |
| List it until each connected host has acknowledged its ports | A false `in_force` once the host's session has ended. A wait that spanned the repair also used what it had read during the failure. |
| Make no claim for such a host | Not built: it would block the host's other tenants. |
| **Except the tenant in the claims, the clearance and the answers to queries** | Chosen. A closed session keeps its last claim, and lists its withheld ports as pending changes. |

A quarantining frontend does not know the tenant's hosts, so all its claims have the exception, and none is shared until the repair. The cost of that is not measured.
A host is told no further version of a tenant while one of its ports is withheld. A host on which the tenant is new still starts at the slice version, and reports it if another of its ports could be encoded. No wait uses that report, and `host get` omits it.
A host could drop a withheld port and fail before its next claim, and its earlier claim then confirmed the port. So withholding revises the current claim, and the ports of a quarantined tenant count as withheld.
The repair's snapshot untracked the frontend's dead hosts. Now any snapshot of the same epoch compares their ports with the digests that were sent, as after a handover. A digest says nothing about the acknowledgement,
so a pending change must outlast the quarantine, in which its port does not exist.
One affected gateway blocks the tenant's waits although its peers carry the packets.

## Packets, ports and rules

A deferred call per packet would cost a few nanoseconds. Each loop over a batch has one instead, and resumes at the next packet. Seven alternating runs, thousands of packets per CPU second:
light flows 159 (157 to 168) before and 166 (156 to 170) after; runs of small packets 1,189 (1,169 to 1,228) and 1,166 (1,117 to 1,200).

Quarantining a tenant for a bad packet was rejected: one packet from the outside could then take a tenant down. Likewise a frontend withholds only the port or the direct rule that it cannot compute.

## Shard 0

The registry has no tenant to quarantine, and every packet needs it. After a panic the replica rebuilds it from a capture and the changes since, and reports an error of the feed. That path existed: the position stays, and a
snapshot follows. A capture before every record would copy a pointer for each reservation, so 256 records share one. [Controllers](controller-panics.md) do the same with a whole shard.

## Not contained

- A frontend's bookkeeping of sessions, including the encoding of a computed rule, and its reaction to a record of shard 0. Ending only that session is not safe: a step also changes the tenant's list of hosts, the queues,
  the tick groups, the index of direct rules and the clearance. A lost exception there is a false `in_force`, and closing the session runs over the same structures. Only a restart rebuilds them. It loses no packet, and its snapshot skips the record.
  A second review found that this code reads only IDs, versions and computed values of a record, and 1.6 million inputs of `FuzzHostMessage` caused no panic. Rebuilding the core within the process would still end every session.
  Quarantining the tenant of the failed step after a restart would mostly blame the busiest tenant. Neither was built.
- Endless loops, exhausted memory and fatal errors of the runtime.
- A controller of the previous release ignores the list of failures.
