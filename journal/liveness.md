# How a host checks its next hops

A flow must leave a dead or deaf gateway within 300 ms with no controller, and a direct path likewise. Periodic probes
at that pace would be 4,000,000 a second from 200,000 hosts with two gateways each, 20 times the tenant traffic, so
they were not built. Data packets carry the requests instead. The first version had one rule: request when the last
confirmation is 100 ms old, and give up 125 ms later. It was wrong in four ways.

| Found by | Problem | Change | Result |
|---|---|---|---|
| The first run with 200,000 hosts | Light flows send 0.6 packets/s, so nearly every packet was a request: 390,000 answers for 421,000 forwarded packets. | While a frontend keeps the pool current, packets more than 150 ms apart request on every 10th packet or after 15 s. | 923,000 answers for 4,692,000 forwarded packets in the next run of that size. |
| A link that drops datagrams above 1,000 bytes | The request failed, then a short probe revived the next hop. Flows through that gateway lost 2,000 of 2,000 packets, without end. | Repetitions and probes are padded to the unanswered packet's length. | 152 of 46,725 packets lost in 8 flows, then none. |
| Real TCP over a direct path that went silent | TCP sends nothing after a lost window. The first retransmission carried the request and the second fell back: stalls of 0.7 to 1.5 s. | A probe follows 60 ms after a run of 3 or more packets. | Stalls of 220 to 304 ms in 4 transfers on a shared machine. |
| Scenario tests on a loaded machine | A host that was not scheduled for 125 ms timed out a path, even one to itself. | A timeout needs a repeated request, sent at least 50 ms after the first, that is 60 ms old. | A stall of 1 s changes no path in the unit test. |

With a killed gateway among 3, flows of 100 packets/s had a longest gap of 191, 200 and 221 ms in three runs of 20,000 hosts on a
quiet machine. Those runs had controllers, and came before the last change. Scenario tests cover the case without them.

## What it costs

A sparse flow can lose up to 10 packets to a gateway that drops data but keeps its control connection; it lost one
before. A host without a current frontend still checks every sparse packet, since nobody else would tell it.

The probe's timer is postponed by each packet, so a host with one busy direct path is never woken. A host with several
scans them at most every 10 ms.

## Not built

- Counting any packet from a gateway as a confirmation. It does not show that the gateway hears this host, and most
  packets arrive from the sender's gateways, not from the receiver's.
- Padding all probes to the MTU. If the whole underlay dropped long datagrams, no standby would ever be confirmed.

## Spread

Each host uses the first two gateways of its own order. With 200,000 hosts and 12 gateways, 11 received between 473,905
and 500,678 packets. The twelfth received 93,741; the cause was not established. In the second run all 12 received between
408,347 and 467,444.
