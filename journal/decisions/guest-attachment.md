# Attaching real guests

## Problem

Only one process can read a TAP queue, and QEMU and Firecracker expect to be that process. The agent must still get
every frame, restart in under a second without the guest noticing, and never expose the host to the guest.

## How frames reach the agent

Only the last option was built. The others were rejected by reasoning, not by measurement.

| Option | Assessment |
|---|---|
| The agent holds the TAP descriptor | Works for a namespace, but leaves a hypervisor nothing to open. The carrier drops at each restart. One frame per system call. |
| A second TAP device, joined by a bridge or by `tc mirred` | Works with hypervisors. Two devices per guest, and one frame per system call. |
| vhost-user | Saves copies, but needs shared guest memory and support in the hypervisor, and does nothing for namespaces. |
| AF_XDP on the device | Loses segmentation offload, which [guest-throughput.md](../measurements/guest-throughput.md) measures. |
| **A packet socket with `PACKET_VNET_HDR` on the host's side** | One mechanism for TAP devices and veth pairs. Keeps offloads, batches with `recvmmsg` and `sendmmsg`, and no link state depends on the agent. |

A packet socket only copies frames: the host's stack would also process them. An ingress filter drops them afterwards.
The first plan was the `gact` drop action, which the development kernel lacks. A one-instruction classic BPF program
needs no further capability. `TestHostStackIgnoresGuest` removes the filter to show that the host would otherwise answer.

The cost of this choice is that nothing pushes back on a sender, so the socket's queue must hold a whole TCP window.

QEMU 7.2 (software emulation, virtio-net, Debian's Linux 6.1, default MAC) got its lease and IPv6 route, and moved 50 MiB
each way with equal SHA-256 sums. Frames averaged 14 kB to the guest and 10 kB from it, so both offloads were in use.

## Where an attachment is stored

A file in the data directory would name a device, and a name or an index can belong to another VM by the time the agent
restarts. The device's alias cannot outlive the device or pass to another, and it survives the loss of the data
directory. It holds 255 bytes, which limits a namespace's path to about 150.

## The guest's MAC

The overlay carries IP, so one constant MAC answers for every neighbor and a move invalidates no cache. The agent learns
the guest's MAC instead of requiring the port's. That leaves a silent guest unreachable after a restart, so the agent
sends ARP requests and neighbor solicitations until it has seen a frame (`TestAttachmentPrecedesBinding`).

## A bug that real TCP found

When a direct path began to drop everything, a TCP download stalled for 0.7 s and 1.5 s in two runs, although a
simulated flow left the path within 225 ms. Liveness checks rode on data packets, and TCP stops sending when its window
is unanswered, so each step of the detection waited for a retransmission timeout, which doubles. The agent now probes
after a burst that ends unconfirmed, and the stall is 215 to 221 ms.
`TestTransferSurvivesUntilItsRuleIsDeleted` logs the stall of each event.

## Offloads that a guest can enable

A packet socket describes a frame with the 10-byte `virtio_net_hdr`, whatever the device permits. Three kinds of frames were lost.

| Frame | Options | Choice |
|---|---|---|
| Above 64 kB (BIG TCP) | The limit `tso_max_size` of a veth cannot be set, so the agent must accept them. | Read buffers of 512 kB. A pooled buffer grows from 1 to 8 MB, of which only the written pages are resident. |
| TCP inside a tunnel | Disabling the offload works for a veth, but a TAP device's offloads belong to the hypervisor. Parsing each encapsulation needs its UDP port. | The header gives the inner transport offset. The inner IP header is the one that ends there and whose length matches, for any tunnel. |
| UDP segmentation before Linux 6.2 | Disabling it on every kernel would slow QUIC on current ones. | It is disabled by kernel release. This was not run on such a kernel. |

A device also drops frames for which `sendmmsg` reports success: with a qdisc, and without carrier. The agent therefore reads the device's own
counters each second. Bypassing the qdisc was rejected by reading: the kernel then drops frames that need software segmentation.

## A MAC for each address

With one MAC per port, a VM and its macvlan container took each other's packets. Learning per address leaves a silent second address unknown,
so a packet now waits up to 50 ms for the answer to a query. The same wait covers packets that the host releases before the attachment has heard of
its port. An address that receives and never sends is queried once a second, which finds one that moved without an announcement.

## Jumbo frames

The underlay MTU is stored with the cluster's packet keys, which every snapshot, backup and rotation already carries, and reaches a host in each of its ports.
One direct TCP stream of `BenchmarkIperf` on 8 cores of a busy machine reached 7.8 to 7.9 Gbit/s with an MTU of 1,500, and 10.6 to 11.7 with 9,000, in three
alternating runs. The agents' CPU time per GB fell from 3.7 s to 2.7 s.
