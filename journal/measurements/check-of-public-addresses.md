# An independent check of public addresses and NAT

A model that wrote none of the feature checked [the manual](../../docs/public-addresses.md) on running processes: one controller, one frontend, two gateways and three agents,
with Linux guests and a BIRD router in namespaces without a route out. It read the code as well. Each fix has a test that failed without it.

## Finds

| Promise | What happened | Fix and test |
|---|---|---|
| A reused address never reaches its former tenant | After a restore, the former tenant answered pings at once, while an uplink of the earlier epoch still had the later tenant. | A pool carries no packets until the operator and every uplink have confirmed it. `TestRestoredAddressWaitsForTheOperatorAndEveryUplink`, `TestRecoveredPoolsCarryPacketsAsEachIsConfirmed` |
| A port that loses its address uses its NAT | A UDP flow that the outside had opened was dropped for as long as its socket kept sending. | The port becomes the opener. `TestUDPFlowThatTheOutsideOpenedContinuesThroughNAT`; `TestOutsideHistories` now passes 3,500 seeds. |
| An error names its cause | A tenant with twice its lowered quota was told to try again until the timeout. | It gets the quota's error. `TestTenantAboveALoweredQuotaGetsTheQuotaError` |
| What is accepted is enforced | `--private-destination 169.254.0.0/16` was saved, and had no effect. | A prefix without a private address is refused. `TestPrivateDestinationWithoutAPrivateAddressIsRefused` |
| `trace` shows the deciding rule | From the outside, an allowing rule had the action `deny` if the port was unbound or the source forged. | `TestTraceFromTheOutsideShowsTheActionOfItsRule` |

The first fix costs availability: every recovery stops the outside traffic until the operator acts, although few lose a release. A test of the backup's age against the quarantine
would avoid that, but the discarded history may have shortened the quarantine. The uplinks' saved versions could prove that nothing was lost; that is not built.

## Open

- An agent of 563cfc69 drops inbound packets as `malformed`, but a public address's outbound ones leave, the write is in force and `trace` says `deliver`. It is a [known issue](../../README.md#known-issues).
- The outside can forge a source that is one of the tenant's own public addresses, and the rules see that address. The manual now tells the operator to filter. A routing rule in the uplink's namespace could do it.
- An ICMP error that quotes an outside connection arrives with any source, even a port's private address. The manual now says so.
- A change of `--between-tenants` or `--private-destination` has no wait. This was found by reading.
- The operator finds the addresses that changed their tenant only in the audit log. After the restore of a cluster with one controller, the export had none of the discarded records.
- `cluster restore` and `cluster recover` do not mention the pools. `status` does.
- `nat create --block-size 0` gives the default instead of an error.

## What held

| Case | Result |
|---|---|
| The manual's commands and BIRD configuration, verbatim, with `dev up --uplink-netns` | A public address and a NAT worked. |
| A denying rule, a cleared address, a drop route and a port's deletion, with `--wait`, while the only uplink is cut off | None of 500 later datagrams arrived, in either direction. |
| An address moves six times under a stream, three of them with a stale uplink | No datagram reached a former port after the wait. |
| A tenant is deleted while an uplink is cut off and its host has no frontend | The address stayed unavailable until the uplink returned. Afterwards the stale host neither received nor sent with it. |
| A restore with a running uplink of the earlier epoch, followed by the manual's steps | The former tenant received nothing from the first handover to the second. |
| 16 busy TCP connections, while each gateway and two agents are paused and killed twice, and a NAT port moves | None broke. The longest exchange of 50 kB took 1.06 s. |
| Two tenants with one private address on one host, with `--between-tenants` | TCP and fragmented UDP worked in both families and from a NAT. The receiver's rules and their revocation applied. |
| A flow that is offloaded to a router, when the port gets a public address or the route goes | The router got no later datagram. |
| 17 forged sources: ports, the subnet's router and broadcast, a route's far end, special addresses, and pool addresses of another tenant or of none | None arrived. |
| Fragments that are reversed, denied, alone, tiny, or have two first ones | Only permitted ones arrived. |
| ICMP errors without a connection, about an internal one, or about another tenant's; redirects; TTLs of 1 to 3 | Only errors about the port's outside connections arrived, with translated quotes. |
| 40,000 mutated packets | No process failed, and the other tenant received nothing. |
| About 50 commands, most with bad input | Clear errors, apart from those above. |

## Not checked

Several controllers or tenant shards together with guests, several machines, the systemd watchdog, floods and fairness, timeouts of idle NAT connections, Terraform,
a gateway of 563cfc69, and a restore that forgets a running uplink.
