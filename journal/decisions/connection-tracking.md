# Connection tracking

The firewall is stateful, gateways keep no flow state, and a flow can change its path at any packet. So hosts track
connections. A deleted rule must end established connections, and a reused address must inherit none.

## What an entry means

| Option | Consequence |
|---|---|
| An entry is a permission, revalidated when rules change | Hosts need the rules, so a rule change reaches 30,000 hosts. Not built. |
| Only delivered packets make entries, and an entry names the opener's port (4feb2a7) | Tests with kernel TCP and allow lists found seven kinds of wrong verdict. After a crash the server could become the opener, and a deny rule then ended nothing. Routers' ICMP errors and replies through a second router were dropped, because no host could recognize them. |
| Both hosts record a connection, and the header carries what each knows | In use. The table costs the same for answered flows. A scan now also fills its sender's own table. |

## Keeping two entries in agreement

- A TCP entry made without a SYN is a guess, and its replies override no deny rule. By itself that would stop the
  connections of a tenant with a final "deny all" rule for good, once the server's host had lost its disk. So every segment
  carries the mark, and an unmarked one replaces the receiver's guess.
- Recording outbound packets made a denied attempt an opener, which blocked two IKE daemons that both initiate. An
  unanswered attempt therefore yields at once to an unmarked packet. A packet from a router proves nothing, because the
  request may have left through another one.
- Evaluating the reversed direction for every UDP packet would double a gateway's rule lookups. A sender asks for it only
  while its peer's packets are not marked as replies.
- The seeded simulation found one hole, at seed 1,866: when an address got a new owner, the opener's entry lost its time
  of last send, and the new owner's first reply undid a revocation.
- At first an ICMP error about a guessed connection was only conditional. It was lost when its receiver had just moved
  (seed 863), so it is a guessed reply.

## TCP states

Linux ends a half-closed connection after 2 minutes, and relies on picking it up again. With an allow list only the
opener's packet can do that, so a half-closed connection keeps the 5 days. A RST or a FIN counts only with the sender's
next sequence number, and a SYN on an established connection only once it is accepted. Windows are not tracked.

`TestVerdictsEqualThoseOfNftables` with 150 seeds compared 689,000 datagrams, with `nf_conntrack_tcp_be_liberal=1`. Fathom
dropped 816 that Linux delivered: 492 of guessed connections under a deny rule, and 324 errors of a third party whose
egress is denied. It delivered none that Linux dropped. The test does not compare timeouts, and its ends never swap roles.

## Crashes and moves

| Option | Consequence |
|---|---|
| Save the table with the group commit | An fsync for each new connection, or a window of loss. Not built. |
| The table itself in a mapping | A failed disk would stop forwarding with SIGBUS. Not built. |
| A goroutine copies changes to a mapping | The last milliseconds are lost. Not built. |
| The table in memory, and each change copied to a mapped slot at once | In use. A packet that changes only the time of activity writes once a second. One file serves all hosts of a process. A stalled disk can delay the first write to a clean page. |

A departure names the port's new host only once, so it cannot serve a port that moves again or is bound later. The old
host asks a gateway instead, which needs no state in any frontend.

## Eviction

A full table samples 16 entries, one of them the newest. It evicts a closed one, or else the one whose peer has the most
entries in that state, weighted 256 for unanswered flows, 16 for answered or half-closed ones and 1 for established TCP. A
strict order by state would let a table of established connections evict each handshake. An order by peer alone let a SYN
flood through a router evict that router's established connections.

`go test ./internal/agent/conntrack -run xxx -bench Track`, one run each on a loaded machine:

| Case | ns per packet | At 4feb2a7 |
|---|---:|---:|
| 4 connections | 147 | 50 |
| 65,536 connections, scattered | 304 | 189 |
| Flood: each packet evicts | 2,967 | 936 |

An entry takes 207 bytes of memory (161 before) and 88 in the file, so a port's table is at most 14 MB and 6 MB.

## Silence must be seen at both ends

A full-fleet run with a silent zone delivered 5 packets of one UDP flow after both hosts had reported its deny rule. The flow sent every 1.7 s, and a
gateway's queue delayed packets by up to 1.3 s. So an answer to the last permitted request could reach the opener's host after the opener had been silent
for a second. That host then gave up the opener's role, and its later requests passed as replies. The history does not record header flags, so this cause is
inferred from the times; a test with that sequence reproduced the wrong delivery.

The answering host now marks a reply that it sends within a second of the opener's last packet, and a marked reply never changes the opener. A longer
silence would only have moved the hole, and would delay a peer that the rules now permit to open.

A model testing the packet path found that revoked flows resumed after an agent's restart or a late handoff, because the time in which the host saw no packet counted as silence.
A host now changes no opener in its first second with a port (`TestTimeThatAHostDidNotObserveIsNoSilenceOfARevokedOpener`).
Nor does a handoff's record replace an opener that is sending on the new host (`TestYieldOfAPausedHostDoesNotReplaceAnActiveOpener`).
[One rule](../bugs/packets/unobserved-silence.md) has since replaced the first of these guards.

## The file moved to a tmpfs

With the data directory frozen by `fsfreeze`, the first store to the mapping blocked with the host's lock held, and no packet moved.
Writeback and journal commits can block it in the same way.

| Option | Why not |
|---|---|
| Anonymous memory, and a goroutine that writes the file | A kill loses the newest connections, whose first packets were already passed on. |
| A file in the unit's runtime directory | systemd deletes it at each restart unless the unit says otherwise, and c72763b would not find it after a rollback. |
| **A file in `/dev/shm`, and a link to it under the old name** | Chosen. Both releases open the same path. A graceful stop copies it back, so it survives a container's replacement. |

A power loss now loses the table, with the VMs that it described. Simulators keep the file on disk: tests kill them and delete their
directories, which would leak the memory.
