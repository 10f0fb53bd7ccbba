# A review of the checks of load balancers

The authors of load balancers relaxed the benchmark's checker and the simulation's oracle after failing runs. A second reader compared each excuse with the guarantees at 960d06f6, and removed some in scratch copies.
**They excuse more than the guarantees allow, and two of them hide bugs.** None is corrected yet.

| Where | What passes | Without the excuse |
|---|---|---|
| `balancers_oracle.go` | Internal TCP breaks when its client moves, if its SYNs had reached two backends. | 5 of 300 seeds fail, among them 126, 134 and 293 without an agent's outage. In 126 the other backend's late SYN-ACK takes the pin. |
| `balancers_oracle.go`, `balancing.go` | A late answer takes a UDP flow from a healthy backend. The checker excuses a change to any recently failed host. | Seeds 49 and 98 fail. |
| `balancing.go` | UDP changes its backend on its second request, 3 s later. | |
| `balancing.go` | A backend that was removed and added before the connection opened excuses changes and losses until a wait succeeds. Removing the new backend excuses leaving a healthy one. | |
| `balancing.go` | After tied answers, TCP on the second backend changes 6 s later. | |
| `outside.go` | Any partition of a gateway excuses outbound losses, also one from only controllers and frontends. | From reading only |
| `balancers_oracle.go` | An agent's outage excuses public TCP. | Seed 121 fails; not analysed. |
| `balancers_oracle.go` | Any host's outage disables the check of draining. | A stricter version passes 300 seeds. |
| `balancing.go` | A port that is added to a failed host gets 3 s more, which the guarantees omit. | |

A second change of a UDP flow's backend within 1 s, and the round trips of removed backends, are excused rightly.

Three other checks became looser at the same time. `stalls_test.go` allows twice the rate of evacuation. `quorum_loss_test.go` waits between restarts, which could hide its known loss. `cold-start.yaml` has no burst
from 40 to 70 s, and no deletions of it.
