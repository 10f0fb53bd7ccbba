# `trace` had its own copy of the verdicts for load balancers and the outside

**Found** by independent testers, in five scripts.

| `trace` said | Although | Fix |
|---|---|---|
| `deliver` for the tenant's own public address | The backend's rules denied the packet. | It follows the packet back in. |
| `deliver` | The only uplink was dead. | It asks the uplinks: `drop` if all are closed, `unknown` if some do not answer. |
| `drop` for the resolver | The agent answers port 53. | The path is `local`. |
| `deliver` from a load balancer's address | Hosts and gateways permit that only for its services. | It calls the gateway's `JudgeConnection` and `JudgeInbound`, instead of reading the firewall's explanation. |
| `partial` | The backend that differed had no guest. | It looks for a backend that is up in each class of verdict. |

`--to NAME` also failed for a load balancer with all ports, and `port get` omitted the NAT block and `draining`.

**Cause.** Only routing and the firewall were shared with the packet path, and no test compared the rest.

**Tests.** `TestTraceHistories` traces about 500 random packets in each random tenant, which has every kind, and sends them through real agents, gateways and uplinks. On its first run it
showed that a backend's TCP SYN from its load balancer's address is dropped, which the first fix had missed. It has no failed hosts and no router services, so those have
`TestTraceIgnoresTheRulesOfABackendWithoutAGuest`, `TestTraceAndPortGetDescribeANATWithoutAWorkingUplink` and `TestTraceShowsWhatTheAgentOfTheSourceAnswersOrDrops`.

**Still a copy.** The agent's source check and its router's services, because the controller may not import the agent.

**Cost.** A trace through an uplink queries the uplinks, and one with a denied backend queries up to two more hosts.

**A second tester** then found three more differences.

| Case | Fix | Test |
|---|---|---|
| `trace` counted a backend that gateways leave out, because it has the public address as its own. | Both call `policy.CanReceive`. | `TestPublicAddressThatIsAlsoAPortsAddress` |
| It counted a TAP device without a VM. | The agent reports the carrier, in a field that release 5 ignores. Reporting the port as detached was tried first, and changed what `port list --host` shows. | `TestReportsFollowTheCarrierOfAnAttachedPort` |
| With only draining backends, gateways sent new connections to one without a guest. `trace` was right about the promise. | They take the healthiest draining backend, at the cost of a second pass over the backends in that state. | `TestOpeningPrefersTheHealthiestDrainingBackend` |
