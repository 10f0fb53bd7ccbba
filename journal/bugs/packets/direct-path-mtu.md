# A flow was offloaded to a path that dropped its packets

**Found by** a model testing the packet path. Two hosts had a smaller MTU between them than to the gateways. The flow lost packets until the path timed out.

**Cause.** The probe that confirms a path was short.

**Fix.** Every probe that can bring a path or a subpath into use has the port's MTU, also the request within an answer.

**Test.** `TestPathThatDropsFullSizeDatagramsIsNotUsed`.

**Cost.** Two full-size datagrams per offload, and one per further subpath. A flow of short packets also stays on the gateways if its direct path has a small MTU.
