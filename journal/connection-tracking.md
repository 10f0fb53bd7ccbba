# Connection tracking

The firewall is stateful, gateways keep no flow state, and a flow can change its path at any packet. So hosts track
connections. A deleted rule must end established connections, and a reused address must inherit none.

## What an entry means

| Option | Consequence |
|---|---|
| An entry is a permission, revalidated when rules change | Hosts need the rules, so a rule change reaches 30,000 hosts. Not built. |
| Both hosts record each connection | Twice the entries, and a scan fills the sender's own table. Not built. |
| An entry only names the port that opened the connection; whoever decides a reply checks the opening direction against current rules | In use. No change touches the table, and the opener's next packet recreates a lost entry. |

The last option has a trap. If the opener's host does not record the replies that it receives, a peer that lost its
entry sends an unmarked packet and becomes the opener, and the original rule no longer governs the connection. So a
live entry keeps its opener (`TestOpenerIsKeptWhenPeerLosesItsEntry`).

## The table

Entries are in one array without pointers, searched linearly up to 1 KiB and through a hash index above. A Go map alone
cannot be sampled or iterated deterministically, which the seeded simulation needs. A port has no table until its first delivery.

A full table samples 16 entries and evicts one of the peer with the most entries. Least recently used would let one
peer's flood evict everybody's idle connections, and refusing new entries would let it block all new ones.

`go test ./internal/agent/conntrack -run xxx -bench Track`, one run on a loaded machine:

| Case | ns per packet | Bytes per entry |
|---|---:|---:|
| 4 connections | 50 | |
| 65,536 connections, scattered | 189 | 161 |
| Flood: each packet evicts | 936 | 161 |

A port's table is thus at most 11 MB.
