# A resumed process overflowed its own device

At 200,000 hosts, machines that lost up to half of their CPU time dropped tens of thousands of packets in their own transmit queue, simulators more than gateways.
They sent through a user-space tunnel behind a TUN device of 2,000 packets. After a stall a process sends its backlog at its full speed, and the tunnel, which has stalled too, reads slower.
`workloads/gateway-flush.sh` repeats that on one machine: one gateway pauses four times behind a TUN queue of 500 packets that drains 30,000 a second.

## What the kernel tells a sender

| Signal | A full TUN ring | A full FIFO discipline |
|---|---|---|
| The result of `sendmmsg` | Success. The discipline in front of the device consumes the driver's result. | Success |
| `ENOBUFS`, with `IP_RECVERR` | Only with `noqueue` | Yes, after the drop. ICMP errors then also fail later calls on the socket. |
| `EAGAIN`, `SIOCOUTQ` | Nothing: the driver detaches the packet from its socket before it queues it. | The socket's own packets |
| Transmit timestamps, zero-copy completions | They precede the ring. | Too late |
| The device's drop counter | After the drop, and not of which packet | The same |
| **The discipline's sent packets, less the device's transmitted and dropped ones** | **The ring's length**, because the device counts a packet when its reader takes it | The length is a counter of its own |

The rows on `ENOBUFS` and on timestamps rest on knowledge of the kernel's source, and were not measured.

## Options

| Option | Lost packets in `gateway-flush.sh` |
|---|---|
| Unchanged | 6,262 to 7,162 in five runs |
| Read a backlog at 1.5 times the recent rate | 0, 1,221, 0, 0, and 7,037 on a noisy machine. It guesses the device's rate, and slows a worker whose load has risen. |
| A small send buffer, behind a FIFO; one pair | 2,403 against 1,735. A process has 16 sending sockets. |
| **Measure the queue, and fill half of it** | 0 in nine runs with nine seeds, with no drop in the device |

All Writers of a process share one credit, of at most a quarter of the queue. When it is used up, one of them reads the two counters by netlink, and sleeps while the queue is half full.
The length covers every sender of the machine. A device that is not a TUN is first asked through `SIOCOUTQ`, which takes no global lock. Loopback and veth are never measured.

The round-trip p99 of that workload rose from 481 to about 770 ms, as it does with a long queue: the packets that used to be lost now arrive, at the device's rate.

The gateway benchmark on loopback, three alternating runs on four shared cores, in thousands of packets per CPU second: light flows 191 before and 198 after, full-size runs 641 and 688.
Under a flood it forwarded 168 (154 to 184) and 158 (156 to 167), and the second tenant lost nothing in either. A flood behind a TUN device was not benchmarked.

## Bounds

- After 1 s without capacity the present length counts as empty. That also repairs the estimate after a reader has closed the device, which empties the ring without a count.
- If other senders keep the queue above half, a Writer gets an eighth of the queue each time that the device has sent a whole one.

The backlog itself is bounded by the socket's buffer and the tenants' queues, and by the hosts, which leave a gateway that answers late. With a device of 7,000 packets/s, lastingly below the
offered 10,000, one run lost 1 packet, and had a round trip of 988 ms at p99 and 1,550 ms at most.

## Simulators and TCP

`simulator-flush.yaml` puts 2,000 hosts behind a queue of 2,000 packets whose reader is paused for 43% of the time. Six seeds on 8 quiet cores each:

| Design | Lost tenant packets | Device drops | Host moves |
|---|---|---|---|
| Unchanged | 22,906 to 31,111 | 91,359 to 134,296 | 3 to 231, median 90 |
| Datagrams wait | 0 | 4,512 to 11,346 | 208 to 1,204, median 457 |
| **Datagrams and the sessions' TCP writes wait** | 0 | 1,394 to 8,131 | 42 to 441, median 89 |

With datagrams alone, TCP from thousands of connections had priority over receipts, and overflowed the queue by itself. Ten of the twelve runs that wait were invalid, because a flow's sender waits too and so is late.

A waiting host holds a Writer, which had 0.5 MB of buffers from its creation. They now grow with its batches.

## At 200,000 hosts

One run on 174 machines, before TCP writes waited, had no transmit drop in its measured time, against 67,743 in the run before. It lost 3 of 19 million packets, all to hosts of one simulator whose machine lost 61% of its CPU time.
Six other simulators had waited for 1.0 to 2.3 s in total, which suggests that they reached the bound, although their plain UDP round trip never exceeded 460 ms in the measured time. The handshakes of their start may have kept the queue
full; that is a guess. A drift of the counters would look the same, but after 672,705 packets of a simulator on one machine they were equal. Reaching the bound is now logged.

## The measurement waited for the RTNL lock

In runs of `load-balancers-faults.yaml` on a shared machine, the third gateway stopped forwarding, once for 9.5 s, and logged nothing. The first guess was a state lock held across an fsync or a log write, with all three
workers blocked for 3 s. The metrics contradicted that: scrapes, which take the state lock, succeeded throughout, and one tenant was charged the whole time, so one batch of one worker had taken it.

That gateway is the one that the workload partitions, through a TUN device, which it then keeps measuring. A build that dumped its stacks at a stall caught two in six runs, of 0.5 and 1.7 s. Both times the worker
was in `readSample`, and its thread in the kernel's `rtnetlink_rcv_msg`. `RTM_GETSTATS` and `RTM_GETQDISC` need the RTNL lock, which all network namespaces share, and other tests were creating and deleting devices.
The neighbor guard of gateways and agents sends its requests the same way.

Each request now runs in another goroutine. The worker waits for at most 50 ms, and then sends without the measurement until that request has ended. A shorter timeout would also end the measurement on a machine that lacks CPU time, where it is needed most.

## What remains

- The first datagram of a process reads the device's limits without a timeout.
- TCP handshakes, acknowledgements and retransmissions are not limited, and still overflow the queue of a simulator.
- A worker that waits for the device does not read either.
- A TUN device with a virtio header counts a segmented packet once, and its discipline counts the segments, so the difference drifts. With `noqueue` there is no first counter. Neither is measured.
- `fq_codel` drops by delay, which half of its limit would not prevent.
