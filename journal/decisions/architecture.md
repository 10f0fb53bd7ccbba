# Why this architecture

## Problem

Three things break a tenant network at 200,000 hosts: fan-out (a 40,000-VM tenant on 30,000 hosts needs 1.2 billion
entries if every host knows every VM), gateway saturation, and stale hosts meeting reused addresses. The number to
minimize is the p99 time from an API call to enforced packet behaviour.

## Options

The figures here are the systems' published ones, taken from their papers and repositories. None was rerun,
except [OVN](../measurements/ovn-comparison.md).

| System | What it does | Taken | Rejected, and why |
|---|---|---|---|
| Andromeda | Gateways route, hosts filter, the controller offloads on senders' reports; controllers sharded by host; 184 ms median and 576 ms p99 per change at 40,000 VMs | Metering at the sender, stateless gateways, a front tier that owns host connections, hosts that keep their last state | Firewall rules on hosts: one rule change reprograms every host of the tenant. Sharding by host: a tenant's changes have no single order, so no dense version |
| Zeta | The gateway injects a direct rule on the first packet; rules expire when idle | A list of gateways on each host | No threshold, so every flow is offloaded; the rule has no version, so a stale one cannot be judged |
| Achelous | Hosts learn from gateways and poll entries about every 100 ms; 1.33 s mean at a million VMs | Copying connection state on a move | Polling costs over 10,000 checks a second per host, whether or not anything changed |
| OVN | Every host compiles all of its networks; one global `hv_cfg` | Reports travel upward only | Full fan-out; a global version that stalls on one dead host and can decrease |
| AWS VPC | Hosts preloaded with all mappings; the receiver validates | Isolation enforced by the receiver | Preloading is the fan-out |
| Calico Typha | Each update encoded once; a cursor per client | The structure of the feed | |

## Decision

- **The firewall runs on stateless gateways; hosts only mark replies.** A rule change then programs no host, except those with an
  affected direct rule. The cost is a larger header and trust in hosts.
- **Every packet carries a version and both bindings.** Isolation and "enforced after the report" then need no fresh state
  anywhere: the destination returns what it cannot vouch for. This is also what makes path changes lossless.
- **Frontends and gateways are full replicas.** The state is a few hundred MB, so any of them serves anything, and a controller
  failover disconnects no host.
- **Tenants, not hosts, are sharded**, which gives each tenant one order and one version counter.

What remains of the fan-out is the version report: 30,000 hosts must still learn a number. It is coalesced per host, and it is
the control plane's largest cost.
