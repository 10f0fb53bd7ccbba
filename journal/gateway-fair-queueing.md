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
