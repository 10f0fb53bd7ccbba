# A gateway's traffic without tenants

In the full fleet at c72763b, a gateway handled 11,300 datagrams a second 10 to 30 s after all tenants were deleted. The hosts' probes explain 1,100. The machines'
tunnel carries about 25,000 each way.

## The deletion itself

On one machine, c72763b with 20,000 hosts, 5 frontends and 14 gateways ran `reference.yaml` for 15 s. Answers per second of one gateway, in windows of 4 s:

| Period | Answers/s |
|---|---:|
| Idle, before and after | 123 to 138 |
| Under the reference traffic | 370 to 560 |
| The window in which the tenants were deleted | 1,127 |

So idle probes are exactly the intended 25 a second per frontend. I had suspected stale probe intervals and storms of false suspicions, and saw neither.
The excess follows the deletion. A host did not know whether a departed port was deleted or unbound, so it kept the port's connections and asked a gateway.
The full fleet has ten times the ports, and its longer run leaves more of them with connections. That is the probable cause there; the sample was not repeated.

A departure now says that the port is deleted. With 2,000 hosts and two gateways, one run each, the 2 s of the deletion then had 52 answers a second
instead of 1,015; idle windows had 48 to 58.

## Underlay checks

The [underlay check](underlay-faults.md) is newer than that measurement, and would have cost more: one datagram of the full MTU per host every 6 s is 5,600 a second on
each of six gateways. Frontends now give hosts a mean interval that allows each gateway 500. Up to 3,000 hosts per gateway nothing changes. Above that, a fault that arises on a
running host is named later: within 133 s for 200,000 hosts on six gateways. A host that starts, has a new address or has no working gateway still checks within 6 s.

## Not changed

- Sparse traffic asks for an answer in one of ten packets. Only those requests reveal a cut between one host and its gateway soon; that host's probe comes minutes later in a large fleet.
- A host that connects to an almost empty frontend gets a short probe interval, and learns the longer one only with its next update, within a minute. By calculation a frontend that
  has just filled causes about six times its usual 25 probes a second per gateway for that time.
