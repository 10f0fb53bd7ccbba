# One rule for a port's wait

## The problem

A wait for ports must be as quick as a boot, and must not depend on the dead hosts that block a default wait. It used a list of special cases, and
[five were missing](../bugs/waits/port-wait-says-in-force-too-early.md).

## The rule

A host that has a version delivers nothing by an earlier one. So a port's packet can follow an earlier version only at a lagging host that had the port itself, or another receiver of the
same destination. One function lists a port's destinations. Each change of a port releases all that it had, on its host, without asking what the change was. A wait
calls the same function once, and needs the releases of its ports and of their destinations. The report of its host settles a release, and so does the default wait for its version.

Where no host can be named, the release has none, and only the default wait settles it.

## Options

| Question | Options | Choice |
|---|---|---|
| Always run the default wait | It needs no records. One dead host with a changed port would fail every boot of its tenant. | No |
| The default wait's version | The wait's own version also needs every later change. | The release's. A host that blocks since then does not matter. |
| Release only what a write takes away | That is the case analysis again: tags, draining, the order of operations. | Release everything. |
| Unchanged backends of the port's load balancers | They were left out at first. An independent tester showed that one still got denied packets for the load balancer's address. | Their hosts count at the wait's version. A backend's boot therefore usually ends by the default wait, and fails if that is blocked while another backend's host is dead. |
| Routes | Releasing a route's prefixes needs a scan of the routes for each change of a port, and `0.0.0.0/0` would overlap every address. | A next hop gets the default wait. A new subnet is released on any host, if the tenant could route its addresses. So is a deleted route, for public addresses only: the tenant's own ports reach those through the outside unless a route takes them. |
| Pruning a release without a host | One release per lagging host multiplies the records. | Every successful default wait prunes. In the background, one list of lagging hosts per tenant shrinks until it is empty. |
| Snapshots of release 5 | They lack the releases of public addresses and subnets. Trusting them can give a false answer. | One release of everything per tenant, which the hosts' reports settle within seconds. The exact ones stay: a tester showed a false answer of release 5 after a rollback without them. |
| CNI `ADD` | A weaker `in_force` without `wait_for_unreachable_hosts` is a false one. A new field of the request would be refused by release 5. | The response's `ports_reachable`, and a short first call. |

## Checks

`spec/port_wait.pml` has 165,404 states, and five mutations with a violation. `TestPortWaitHistories` runs the catalog's code against real agents, with moves, renames, next hops, public
addresses and NAT, and trusts no gateway. It catches its five mutants within 120 seeds. The histories have fixed subnets and no load balancers; the model and the unit tests cover subnets, and only the unit tests cover load balancers.
