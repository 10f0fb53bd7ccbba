# TCP windows

Entries had one sequence number per side, which any higher one replaced, and which no record kept. That was both too strict and too lax: ordinary closes were missed, and
[two spoofed segments](../bugs/packets/tcp-state-without-windows.md) closed an entry.

## What a segment may change

| Option | Consequence |
|---|---|
| Advertised windows for both sides, as in Linux | It needs the scale from both SYNs, which an entry that was picked up or saved by release 5 lacks. A segment in the window but after a gap still moves the number that a RST must match. Not built. |
| Dropping segments outside the window | Any error of the entry, after a move or through a second router, would stall the connection. Not built. |
| **The entry follows the guest's socket** | Chosen. The guest can harm only its own connections, so its segments set the numbers. The host mirrors its `RCV.NXT`, and needs no scale. |

- A peer's segment counts if it acknowledges what the guest has recently sent, and lies within 32 MiB of what the guest expects. Otherwise it is delivered, and changes nothing, not even the timeout or the pin.
- Its FIN counts when no gap precedes it. Its RST counts between the guest's last acknowledgement and the end of the data that was delivered without a gap. That is one number for an idle connection.
- A guest's segment after a RST shows that it has kept its socket, and reopens the entry. The exception is the first second after an exact RST, because a downloading guest has acknowledgements in flight.
- A run of segments is tracked as one. Tracking only its last packet would look like a gap.

## Saved numbers

The peer's number is saved whenever it advances, and the guest's after 64 KiB. The first version saved both after 64 KiB and in the sweep, which cost nothing per packet. But the seeded test showed that a
crash within the sweep's 15 s then left entries that no RST closed. Accepting a RST anywhere in those 64 KiB would close connections that the guest keeps, since it ignores a RST below its window silently.

A RST that cannot be checked keeps the entry, and only offers its NAT port to a full block: after 1 s for a record of release 5, and after 4 minutes if it is up to 64 KiB ahead, since a guest without RFC 5961 accepts that.

## Ends that no segment shows

| Case | Rule |
|---|---|
| The rules deny an attempt, or the server is silent | A full block takes its port after 1 s, or 5 s for UDP and echo. The next repetition gets another one. |
| The guest gives up after repetitions without an answer | An entry with the outside expires after 4 idle minutes, twice the longest interval of repetitions. Within a tenant it stays, because a router may not see the acknowledgements. |
| The guest has closed, and the server never does | A full block takes the port after 4 idle minutes (RFC 5382, REQ-5). |

## Cost

Three alternating runs of `BenchmarkTrackInbound` and `BenchmarkMachine`, on 4 cores of a loaded machine. The figures include the opening time and the evictor's counts by address.

| | Release 5 | Now |
|---|---:|---:|
| ns per packet, 4 connections | 93 to 100 | 87 to 104 |
| 65,536 connections | 264 to 473 | 302 to 442 |
| Each packet evicts | 3,158 to 3,414 | 3,227 to 3,857 |
| The whole path of 128 bytes from a gateway | 334 to 402 | 297 to 357 |
| Each packet has new data, and is a run of its own (`BenchmarkTrackStream`) | 78 to 82 | 179 to 216 |
| Bytes of memory per entry | 241 | 312 |
| Bytes in `/dev/shm` for established TCP | 88 | 176 |

The other differences in time are below the noise of these runs.

Connections per second of real guests, with all changes of [connection tracking](connection-identity.md), in three alternating runs on the same cores. The comparison with HAProxy failed in both builds, and was not examined.

| | Release 5 | Now |
|---|---:|---:|
| `BenchmarkOutsideConnections`, between guests | 2,714 to 4,240 | 3,233 to 4,089 |
| Public address | 5,058 to 5,504 | 5,104 to 7,056 |
| NAT | 4,698 to 6,155 | 4,645 to 7,493 |
| `BenchmarkBalancerConnections`, offloaded | 4,385 to 5,412 | 4,482 to 5,339 |
| Through gateways | 3,057 to 4,185 | 3,370 to 3,973 |
