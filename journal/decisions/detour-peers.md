# The peers of a detour

## The problem

[An independent check](../measurements/check-of-waits-with-real-guests.md#the-find) lost 618 packets in one cut of 9.6 s. A detour tried only serving peers, and only a slow one reached the host.
That filter had [kept detours off stale peers](../bugs/packets/detour-through-lagging-peer.md), which answer probes but pass the packets back.

## Options

| Option | Assessment |
|---|---|
| Try the other peers after the serving ones, and keep the first that answers | A stale peer and a slow one have the same state, so the stale one can win. Not built. |
| Put the version into the probe | A detour belongs to a host, and a version to a tenant. A healthy peer that is 1 ms behind would fail it. Not built. |
| Let the peer relay the decided packet | It needs no version, but 18 more bytes for the host's address, and a new message. Not built. |
| **Keep every peer that has answered, and rank them** | Chosen. Serving peers come first, then the others, then those that have passed a packet back within 10 s, and silent ones last. |

The peer still decides at no earlier version than the first gateway, so a suspended one carries nothing that a wait forbids. A detour without a working serving peer sends up to four probes in 200 ms instead of one.

## What each change gains

The figures are from the tests in `detour_peers_test.go`, `backendmarks_test.go` and `relaycheck_test.go`.

| Case | Before | After |
|---|---|---|
| Only a slow peer reaches the host. | No delivery | Delivery within 1.2 s, also among 14 gateways |
| The selected peer is stale, and not known as such. | 0 of 2,500 packets | All |
| The only peer that reaches the host gets a version 1 s late. | 10 of 110 | All: it holds the packets |
| The probes are lost for 1 s, but the packets are not. | 30 of 100 | All |
| The selected peer stops being `serving`. | 99 of 100 | All |
| An unverified peer, which drops packets, answers first. | 0 of 100 | All: it relays no probe |
| Only a slow peer reaches a backend's host. | The backend is marked as silent. | It stays available. |
| A direct path is cut, and both active gateways of one host need a detour to the other. | An outage of 5 s or more | Under 1 s: the probes try the whole pool |

## On running processes

The check's own driver cut a host from other hosts and from some of four gateways, and another gateway from the controllers. Two clusters often shared four cores. Faults were random, so the runs are not pairs.

| Build | Lost, of the packets that must arrive | Longest period of loss |
|---|---|---|
| Before | 1,173 of 47,582; 1,222 of 43,146 | 7.8 s; 7.6 s |
| With the gateways' changes | 190 of 38,446; 325 of 41,487 | 1.8 s; 4.6 s |
| With the hosts' change too | 172 of 44,227; 420 of 61,969 | 0.7 s; 1.0 s |

No forbidden packet arrived. The second run of the last two rows logged each packet at the gateways.

That log explained the 4.6 s, which I had expected to be a peer's fault. Most of its packets reached no gateway: the flow stayed on its cut direct path, because the host's probes through its gateways get no detour.
They still get none, so a flow stays there for up to 10 s if only a suspended gateway reaches the other host. That is a known issue.

The other late bursts that I traced lasted up to 0.25 s. In each, a flow was the first to use a cut gateway for that host, and that gateway needed its two timeouts.
