# An entry is one connection

Independent testers broke connections with about thirty scripts, most of them by plain use. The soaks had missed all of it, because their clients seldom reuse a port or abort.
The scripts had four causes, so connection tracking now keeps four invariants. [TCP windows](tcp-windows.md) has the third.

## 1. An entry stands for one connection, not for its ports

A backend that had missed a connection's end claimed the next one with the same ports, for 5 days.

| Test of ownership | Result |
|---|---|
| The client's sequence number | Linux starts a reused connection 65,537 above the last one, and otherwise follows a clock. It failed for closed entries in release 5. |
| Removing the entries with the backend's tag | It does not cover a crash, a lost RST or a vanished client. Not built. |
| **The acknowledgement number**, within 64 KiB of the backend's unacknowledged data | Chosen. Backends draw their numbers independently, so an idle entry claims 1 in 30,000 successors. For a second after a segment of the peer, it also takes older acknowledgements. The first version [did not](../bugs/packets/late-acknowledgement-resets-connection.md). |

- A segment outside the window moves no pin, and a guest's RST that answers such a segment follows no pin.
- A SYN inherits no NAT port once the port has a public address.
- A port that returns to a host holds its packets until the handoff, because the entries that the host has kept may be of earlier connections. The seeded test found that.

## 2. A connection's translation is fixed in its entry

An entry now says whether the guest sees it rewritten, in a spare bit of its record. The table indexes those entries' addresses by local port, so a reply finds its entry without the port's load balancers.
Aliases apply for as long as any entry has a translation. An entry of release 5 lacks the bit until its next inbound packet, so the current load balancers stay candidates.

| A reply after the backend's removal | Result |
|---|---|
| Leaves with the port's own address (release 5) | The rules may permit it, and the client's RST frees the socket only by chance. |
| Leaves with the load balancer's address, and a gateway drops it | The socket hangs for 15 minutes, and a UDP entry renews itself for good. It remains for a restarted host, whose saved slice may lack the load balancer. |
| **The host drops it, and resets the guest's socket** | Chosen. At first it also dropped UDP until the entry expired, and an independent tester's guests could not gossip for 2 minutes. A datagram now counts as a reply for only 1 s (`TestFormerBackendsDatagramIsItsOwnOnceItCanBeNoReply`). |

## 4. An entry means the same after a restart, a crash or a move

A record has 52 bytes and no spare field. Release 5 refuses a whole chunk of a handoff for one unknown format version, and a slot of `connections.1` has a fixed length.

### Records

| Option | Consequence |
|---|---|
| A longer record and a file `connections.2`, after finalization | The fixes would wait for finalization, and the agent would need both formats and a conversion. Not built. |
| The unused bytes of IPv4-mapped addresses | Release 5 takes them for part of the address, and IPv6 has none. Not built. |
| **A second record, which release 5 takes for an expired connection** | Chosen. It needs no feature version. Release 5 skips it in a handoff and deletes it at its start, so no stale one survives a rollback. A digest ties it to its base. |

It has the time of the opening, the TCP numbers and the count of unanswered DNS queries, and 6 spare bytes. An entry without it must stay usable, because every record of release 5 is one.

The first merge of two sets of numbers dropped that of a half-open connection. Seeds 164 and 291 of `TestBalancerHistories`, beyond those of CI, showed it (`TestLateRecordOfASYNKeepsTheNumberOfAHalfOpenConnection`).

[Late and lost entries](late-handoffs.md) have their own page.

## The seeded test

`TestConnectionsSurviveChangesAndLeaveNoEntries` in test/connections runs gVisor's TCP and UDP stacks through the state machines of five hosts and an uplink. Kernel stacks would need real time for their
retransmissions, and no seed would repeat. A run of 2 busy minutes takes under a second. On release 5, each of the four scenarios that isolate an invariant fails.

For a while only the runs without loss checked that no entry remains, because a host can miss a connection's end. A [keepalive](../bugs/packets/entries-outlast-unseen-closes.md) now finds those ends, and all runs check,
apart from connections that a change has ended. All runs also check that a block of 32 ports suffices. `TestClosesEqualThoseOfLinux` compares the same workload's closes with Linux's conntrack.

## What remains

| Case | Design |
|---|---|
| A guest reboots. Its entries stay for 5 days, and their NAT ports for 2 hours, unless the peers send. | Send the keepalives after a new DHCP lease or a change of the carrier too. |
| A load balancer changes from passthrough to rewriting. Its open connections break, because an entry without the bit may be of release 5. | Trust the bit once release 5 is no longer supported. |
| The guest's first address changes. A translation still uses the current one. | Save the index of the address in the extension. |
| The test has no IPv6, direct paths, health checks or lagging hosts. | Add them to its network. |
