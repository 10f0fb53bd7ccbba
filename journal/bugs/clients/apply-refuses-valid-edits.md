# `apply` refused valid edits of the newer kinds

Independent testers found edits that the API accepts in one write, and `apply` refused. Most claimed something before it was released.

| Edit | Fix |
|---|---|
| An address moves between NATs, or ports between load balancers that share an address. | Each first releases what another claims, and is recreated if nothing remains. |
| A public address is replaced at the quota. A subnet is renumbered with a possible next hop. | A plan knows what is still referenced. It deletes the address first, or recreates the load balancer, unless it is. |
| A port with a public address and a NAT gets another address. | Two operations empty the fields, so the port keeps its block. |
| A second edit follows one that omitted `pool`, `subnet` or `address`. | The saved baseline has the values that the cluster assigned. |
| In the API, ports that share a public /64 exchange addresses. | From feature version 6, a port without addresses gives up its interface identifier. |

A subnet still cannot be renumbered in the write that moves a load balancer which routes use, since only their recreation would allow that.

`TestApplyReachesAnyValidStateOrChangesNothing` tries 2,000 random pairs of states. The other tests are `TestApplyFindsAnOrderForValidEdits`, `TestExportWithOmittedFieldsCanBeEditedAgain` and `TestPortsThatShareAPublicPrefixExchangeAddresses`.
