# What connection tracking costs since release 5

Release 5 and the build with [late handoffs](../decisions/late-handoffs.md) and keepalives ran alternately, on 3 cores of a machine whose other 29 were saturated. The kernel's NAT, which neither build touches,
shows the noise: it was 10% slower beside the new build, which always ran second.

```sh
sudo go test ./test/e2e/guest -run '^$' -benchtime 1x -bench 'BenchmarkOutsideIperf|BenchmarkOutsideConnections'
sudo go test ./test/e2e/guest -run '^$' -benchtime 2x -bench '^BenchmarkIperf$/./streams=1/mtu=1500'
go test ./internal/agent/conntrack -run '^$' -bench .
```

| Three runs each | Release 5 | Now |
|---|---:|---:|
| Gbit/s to a public address | 4.6 to 5.2 | 4.6 to 4.9 |
| From it | 4.7 to 6.1 | 4.6 to 5.0 |
| Out through a NAT | 5.3 to 6.2 | 4.5 to 5.0 |
| In through a NAT | 4.8 to 6.7 | 4.0 to 5.0 |
| Out through the kernel's NAT | 13.1 to 14.5 | 10.9 to 12.6 |
| Connections/s between guests | 5,519 to 5,891 | 4,944 to 6,161 |
| Public address | 6,458 to 7,173 | 5,669 to 6,435 |
| NAT | 5,546 to 7,318 | 5,148 to 6,178 |
| The kernel's NAT | 12,260 to 15,539 | 11,310 to 12,754 |
| ns per tracked packet, 4 connections | 82 to 90 | 93 to 98 |
| 65,536 connections | 174 to 321 | 272 to 343 |
| Each packet evicts | 2,626 to 3,349 | 3,324 to 3,975 |
| Bytes per entry | 241 | 312 |

| Four runs each, in the order new, old, old, new | Release 5 | Now |
|---|---:|---:|
| Gbit/s between guests, through a gateway | 4.0 to 4.8 | 3.9 to 4.2 |
| Direct | 5.6 to 6.7 | 5.8 to 6.3 |

In the first order, those two rows had 4.1 to 4.5 against 2.6 to 4.0, and 5.9 to 6.4 against 4.8 to 6.0. A loss of up to 10% can therefore be neither shown nor excluded on this machine.

## What could be removed

| Cost | Size | Decision |
|---|---|---|
| The peer's number is saved after each run of segments | 110 ns, where an agent spends about 150 µs on a run of 64 KiB | Kept. A [lagging number](../decisions/tcp-windows.md#saved-numbers) misses RSTs after a crash. |
| An entry has 152 bytes instead of 88, mostly for the TCP windows | 4.4 MiB more for a full table | Kept. Times of 32 bits would save 20 bytes, but need an epoch per table. |
| An uplink's history | 190 ns for a packet whose record is not in the cache (`BenchmarkInboundHistory`) | Only packets for a public address pay it. |

## On a machine that ran nothing else

`BenchmarkOutsideIperf`, 03af52c4 and 0a5a9c6e alternately on 32 EPYC cores, in Gbit/s. Only the first pair was quiet. In the others the virtual CPUs waited for 18 and 8 s with the old build, and for 66 and 48 s with the new, so they decide nothing.

| Path | Old: outbound | New | Old: inbound | New |
|---|---|---|---|---|
| Between guests | 4.0, 2.6, 3.2 | 4.5, 3.8, 2.6 | 4.1, 3.2, 3.7 | 4.3, 4.4, 1.1 |
| Public address | 4.0, 2.4, 3.5 | 4.1, 2.7, 2.3 | 4.0, 3.9, 3.7 | 3.6, 2.4, 2.5 |
| NAT | 4.1, 4.0, 3.1 | 3.8, 2.5, 3.4 | 4.6, 3.6, 2.9 | 4.6, 2.7, 4.8 |

The quiet pair differs by -10 to +13%. In the other two, 0.04% of the SYNs through the new build's NAT were repeated, and none through the old one's; the cause was not examined. Connections per second were not recorded.
