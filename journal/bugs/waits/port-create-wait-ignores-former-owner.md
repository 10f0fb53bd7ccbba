# `port create --wait` ignored the former owner of its address

Found by a model reviewing the code. It printed `in_force` while a sender's host and the host of the address's former owner were both outdated, so their direct rule still led to the former VM.

**Cause.** The command waited only for the gateways and the new port's host. That suffices for all else that a creation does: tags match ports and not addresses, a route names its next hop by ID, and every packet of the new port passes its own host.

**Fix.** A shard remembers each address release until its host has saved it. A wait with `ports` and `wait_for_unreachable_hosts`, as the commands send it, also counts a host that has not applied the release of one of the ports' addresses by another port. It does not count them once all hosts with a port of the tenant have the version.

**Test.** `TestWaitOfCreationCoversFormerOwnersOfItsAddresses`.

**Correction.** The first fix kept a shard's last 4,096 releases. A model testing it displaced them with another tenant's deletions, which brought the bug back and failed a wait for an unused address (`TestAddressReleaseLastsUntilItsHostHasSettled`). It also counted a fenced host that had other ports (`TestWaitOfCreationIgnoresAFencedFormerOwner`).

**Snapshots** at first [lacked the releases](snapshot-forgets-address-releases.md).

**Alternatives.** Waiting for the whole tenant would let any dead host fail every boot of its tenants. CNI `ADD` keeps its wait for the same reason: allocation reuses a dead host's address at once, and so would each retry. It promises reachability through the gateways, and does not report `in_force`.

**Cost.** 72 bytes per pending release. Reusing the address of a dead host's port exits with 5 until that host is fenced or has no port of the tenant. So does any address, if that host's departure was loaded from a snapshot of a2b6ac0 or it has over 1,024 pending releases in a shard with over 131,072.
At first 1,024 sufficed, which the drain of one dead host exceeds; a model testing the core noticed that.
