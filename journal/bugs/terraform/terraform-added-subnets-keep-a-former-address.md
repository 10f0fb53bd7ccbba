# A Terraform port that gains `subnets` keeps its former address

**Found by** a model testing the clients. One edit changed `addresses` from `.5` to `.6`, and added that subnet to `subnets`. The port kept `.5` in `allocated_addresses`, as its plan showed. a2b6ac0 left only `.6`.

**Cause.** A state without `subnets` is taken for an [import](terraform-import-replaces-port.md), whose unrequested addresses count as allocated.

**Open.** No fix was tried. It needs a mark of the import in the private state, which earlier releases' imports lack (`TestKnownIssuePortThatGainsSubnetsKeepsItsFormerAddress`).
