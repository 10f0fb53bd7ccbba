# AF_XDP, and the comparison with Open vSwitch

For a light flow the kernel's IP and UDP layers take four fifths of a gateway's time, and segmentation offload cannot help.

## A wrong first conclusion

Commit 1c88221 was a prototype, and 3eeeb79 removed it because it gained about 1.4x on light flows and lost 3x or more on heavy ones. In that measurement
a run of packets crossed the veth pair as one buffer for the UDP socket, but as single frames for AF_XDP, which no real link does. The decision also
weighed heavy flows too much: offload takes them off the gateways.

## Measured again

`fathom-bench datapath --veth`, with `--xdp` or `--ovs` (docs/gateway.md), sends every packet as its own frame and counts the CPU time of the kernel's
receive thread. Commit 87e5712, 2,000,000 ports, a 32-core AMD EPYC guest whose other cores ran other benchmarks; Open vSwitch 3.1.0 with its userspace
datapath on AF_XDP. Thousands of packets per CPU second, median and range of three runs:

| Case | UDP socket | AF_XDP | Open vSwitch |
|---|---:|---:|---:|
| many-small | 89 (84-96) | 206 (202-233) | 276 (269-281) |
| few-small-1 | 169 (162-170) | 234 (223-255) | 321 (310-355) |
| few-small-32 | 372 (356-402) | 246 (245-249) | 291 (278-350) |
| few-full-32 | 301 (273-309) | 206 (194-208) | 209 (206-229) |

AF_XDP gains 2.3x on light flows and loses a third on heavy ones, so it is back, as `--xdp-interface`. It is off by default because it needs
privileges and IPv4, bypasses the machine's firewall, and has run only on veth devices.

The prototype sent each frame back to the last Ethernet source. A second implementation of routing and ARP was avoided by copying the kernel's tables every
200 ms, and sending through the UDP socket whenever the next hop is not confirmed. That also makes the kernel resolve it.

## Open vSwitch

The goal of 2x Open vSwitch on heavy flows is missed: the gateway reaches 1.3x with small packets and 1.4x with full-size ones, and half of its rate when packets do not arrive in runs.
Open vSwitch does less here: one OpenFlow entry matches every flow, with no firewall and no authentication. Both verify UDP checksums in software.

Even the bare forwarder reaches only 1.5x (441,000). Giving the gateway's device segmentation offload (`--segmentation-offload`, on a loaded machine)
was expected to close the gap, but gave only 1.5x and 1.6x, with 2.2 µs of kernel time still spent per packet. The remaining cost is in receiving single frames.

On loopback the gateway forwards 1,647,000 packets/s of heavy flows. Setting that beside Open vSwitch would repeat the error of the first measurement.
