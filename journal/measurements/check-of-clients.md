# An independent check of the clients at feature version 5

A model that wrote none of the code listed the promises below, and checked them on running processes: local clusters, real agents with network
namespaces, OpenTofu, and the programs of 563cfc69 for comparison. Each fix has a test that failed before it.

## Finds

| Promise | What happened | Fix and test |
|---|---|---|
| A list has each lasting port once | With 20,000 ports and 100 renames per second, 20 of 20 lists and exports failed with `aborted`. | A renamed port keeps its position; 0 of 20 fail. `TestPortsAreListedOnceUnderContinuousRenames` |
| CNI `DEL` deletes its container's port | After an exchange of names it deleted another container's port, and so did a repeated `DEL`. | The records' IDs decide. `TestDeletion` |
| Terraform finds a renamed port | With a host token it planned a second port, and `destroy` reported success and left the first. | It lists the host's ports. `TestHostTokenFindsARenamedPort` |
| Plans converge | A port without `addresses`, whose managed subnet another writer had deleted, needed two applies. | Any lost address counts. `TestPortReturnsToASubnetThatAnotherWriterDeleted` |
| `flow list` calls only direct flows direct | It did so for 20.3 s after a host was cut from its frontend and its peer. | `unknown` after 5 s without a report; measured 4.3 s. `TestPathIsUnknownWhileTheHostsReportsAreMissing` |
| Both releases work until finalization | The earlier `apply` refused any edit of a port in a new export. | An export has the earlier fingerprints. `TestExportHasThePortFingerprintsOfThePreviousRelease` |
| A refused tenant rename only protects ports | It blocked `tofu refresh` and `tofu destroy`. | `TestRefusedTenantRenameBlocksNeitherRefreshNorDestroy` |
| Errors say what to do | A host token's update and a long chain of renames did not. A plan no longer warned of a used name. | `TestHostTokenReplacesAPortOnlyOnRequest`, `TestChainOfRenamesNeedsAWorkerForEachPort`, `TestPlanWarnsOfARenameToAUsedName` |

The plugin protocol does not distinguish the plan that `destroy` discards, so the provider reads its parent's command line. The alternative was to plan
the rename as an update that fails. That was rejected without a trial: ports that refer to the tenant's `name` would be replaced, and deleted before that failure.

## What held

| Area | Inputs |
|---|---|
| Terraform | 540 random steps that edit a port's name, `subnets` and `addresses` or a subnet's name, most after an outside rename, new addresses, a deleted subnet, an import, a rolled-back state or `SIGKILL` during an apply. None deleted the port. One did not converge (above); the 360 after its fix all did. Against 563cfc69's cluster and state, the plan is empty, and a rename replaces with a warning. |
| Renames | No packet of a stream was lost while both ends were renamed. Namespaces stayed reachable after an agent's `SIGKILL`. Next hops follow. A wait for a former name fails. A retry by request ID returns the first result after a later rename. A host token cannot rename, or learn another host's `bound_version`. |
| Kinds | 304 commands and `apply` files on the earlier release, the new one, and the new command with the earlier cluster. They differ in generated values, new flags and fields, and the newly accepted key `exported.sections`. |
| Spellings | 78 variants of YAML and JSON files gave the same result or a refusal that names the cause. Of 24 doubtful prefixes, none got the prefix of all addresses as advice. |
| Paths | `trace`, `flow list` and `host get` agreed with packet counters for routed flows, nested routes, a new next hop, IPv6, a cut in one direction or of large packets, a paused peer, and restarts of agents and frontends. Narrowed rules were only read, not run. |

## Limits that remain

- A list of 30 ports under `count` that loses its first element fails with Terraform's ten workers, after the planned deletion of the last index. 563cfc69 replaced all of them.
  A blocked update holds its worker, so only `-parallelism` helps, and the error says so.
- A creation with a used name fails after `wait_timeout`; 563cfc69 took 0.4 s. Its plan has no warning, because the second half of a replacement is planned alike.
- `flow list` describes a pair of addresses. For a few seconds after a rule denies its only stream, whose packets then go to a gateway, it still says `direct`; `trace` is right at once.
- The earlier `apply` refuses a further edit of a port that the new one has changed from the same path, until a new export.
