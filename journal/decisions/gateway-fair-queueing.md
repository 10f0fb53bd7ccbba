# Fairness in an overloaded gateway

A tenant below its fair share must lose nothing. A full socket drops packets of all tenants alike, before the gateway sees them.
Fixed rate limits per tenant were not built: capacity varies tenfold with the traffic's shape, so any limit is wrong.

`fathom-bench datapath --ports 200000 --tables overload --flood-threads 7` floods one core from one tenant at about 1,100,000 packets/s, eight times
its capacity, for 1 s. A second tenant sends 5,000 packets/s. Median and range of three runs on a 32-core AMD EPYC guest, whose other half ran another benchmark:

| Design | Forwarded, thousands per second | Second tenant's loss |
|---|---:|---:|
| The socket's queue alone (bare forwarder) | 163 (148-188) | 77% (75-81) |
| Queues per tenant in the worker, served in turn | 20 (20-22) | 23% (19-32) |
| Plus a socket filter once the tenant's queue is full | 114 (95-115) | 5.0% (1.8-7.4) |
| Plus starting the filter when the socket grows while it is read (nine later runs) | 110 (93-144) | 0 in every run |

Queues per tenant looked sufficient at four times the capacity, where the second tenant lost nothing. But reading a packet only to drop it costs about
a fifth of forwarding it, so throughput had already halved there, and at eight times the worker did little but read.

The filter is classic BPF, which needs no privilege. Every 20 ms the worker sets each flooding tenant's pass probability so that 1.1 times what it is served gets through.
The queues still decide the shares; the filter only saves work. Waiting for a full queue was the second wrong guess: the socket overflowed first.

Limits:

- The filter passes datagrams that receive offload has combined, because they may belong to several tenants. They are cheap to read.
- It covers 16 tenants per worker, and passes at least 1/32 of each one's packets.
- Shares are of packets, not bytes, and per worker.
- Queueing starts when the socket is a quarter full, so every tenant sees that delay once at the start of an overload.

## Sharing CPU time

The last two limits let a tenant with expensive packets delay others by seconds, and the queues halved the rate of full-size runs. Now:

- Queueing starts when the worker has been busy for 500 µs since its socket was empty. That bounds the delay without a timestamp per packet.
- A turn is 256 µs of measured time, the system call included.
- Each tenant's first 32 packets of a round bypass the queues. A round ends only when the socket is empty, so under deep overload more and more tenants are queued.

Thousands of packets per CPU second in a closed loop, which keeps the queues in use. Median and range of five alternating runs at commit 48418bd on a busy
32-core Intel Xeon guest; `journal/measurements/gateway-variants.sh` builds the variants.

| Variant | many-small | few-full-32 |
|---|---:|---:|
| Bare forwarder | 256 (237-296) | 2,054 (1,762-2,130) |
| The gateway | 180 (174-191) | 649 (546-674) |
| Every packet is queued | 152 (138-153) | 625 (553-702) |
| A queued packet's tail is hashed again | 175 (150-184) | 526 (443-633) |
| Reads are not limited to 256 KiB | 170 (159-199) | 622 (606-717) |
| No queues, and so no fairness | 173 (171-195) | 758 (644-832) |

The queues still cost full-size runs 14%. Forwarding in place while only heavy tenants are active would recover that in this benchmark. It was not built, because a
shared gateway always has light tenants. The read limit gains nothing measurable, and stays because it bounds one step. Storing queued packets in chunks was not
measured by itself. Letting queues of up to 16 packets share a batch, instead of 4, gained nothing.

Under a flood of 790,000 packets/s, the second tenant lost nothing in five runs. The gateway forwarded 132 (126-138) thousand packets/s, against 151 (142-152) in
the first release. A first version started the filter at a quarter of the socket after any 2 ms of reading. On an oversubscribed machine it dropped 148 packets at
under half a core of load, probably because it took a pause for a flood. It now needs 40% and eight reads.

## Unresolved neighbors

Datagrams for a host that does not answer ARP stay charged to the sending socket, so 200 such hosts blocked a worker for everyone.

| Option | Outcome |
|---|---|
| Listing the neighbor table periodically | Not built: it is too slow for a large link, and packets enter the socket between two lists. |
| Dropping packets for unresolved hosts | Not built: it loses the first packets to healthy hosts. |
| Asking for single entries only while the send queue fills, and using two other sockets | Kept. It costs one `ioctl` per 1/32 of the buffer otherwise. |
