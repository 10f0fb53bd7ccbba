# A public load balancer exposed every port by default

An independent review found it by reading. A rule without a remote admits the outside, and a load balancer without `ports` took all of them. So an old rule
"allow tcp 22" made the SSH servers of a new public load balancer's backends reachable from the internet.

A public load balancer for TCP or UDP now needs `ports`, unless it was public with that protocol and no ports before the operation. That covers a creation, an internal one that
becomes public, the removal of `ports`, and a change of the protocol. `input.CheckPublicPorts` has the rule for all three users:

| User | Why |
|---|---|
| The log, from feature version 6. Before that, a dry run precedes the proposal. | Replicas of release 5 must reach the same state. |
| Terraform's plan | A replacement would fail only after its deletion. |
| `apply` | It recreates a load balancer whose address changes, and must update such a one instead. |

The protocol `any` cannot name ports and stays allowed. It needs `passthrough`, and so a backend that is configured for the public address.

The tests are `TestOnlyAnExistingPublicBalancerMayLackPorts` and `TestPublicBalancerOfRelease5KeepsAllPorts`. Programs that create such load balancers must add
`ports`. Until finalization, a write of a load balancer costs two read barriers and a dry run more.
