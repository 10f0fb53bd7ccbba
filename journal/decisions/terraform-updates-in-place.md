# Terraform updates ports in place, and validates no whole plan

## Problem

The provider replaced a port for a new name or new `subnets`, and replaced all ports for a tenant's new name. Terraform deletes first, so each way in which the creation could fail cost a running port.
To prevent that, the provider recorded every resource's plan in a file, read Terraform's command line from `/proc`, edited the plugin protocol's MessagePack, and validated the whole plan in an in-memory catalog.
That was 1,400 of its 3,061 lines, and ten known issues remained. Seven of them had one of two causes: a deletion that the edit did not need, or a plan that depended on another resource's plan.

## Options

| Option | Result |
|---|---|
| More validation | Each round of tests had found further valid plans that it refused, and invalid ones that it passed. A provider sees neither dependencies nor `create_before_destroy`. |
| Rename by one write that deletes and creates | Tried in a prototype. It is atomic, but the port loses its ID, its derived MAC and its attachment. |
| Update in place, with `UpdatePort.new_name` | Chosen. A refused update changes nothing, so there is nothing to validate. The provider has 2,200 lines. |

The invariant: no edit of a name, address or subnet deletes a port without an explicit option, and no resource's plan depends on another resource's plan.

## Decisions

- **A tenant's name selects its shard**, so a new name still replaces it. With ports, that is a plan error without `force_replace = true`. The attribute has no default, because a default would be a change to every existing state.
- **Addresses are planned as known only if they follow from those that the port has.** Their subnets can be neither deleted nor renumbered, so Terraform's second plan, during the apply, gets the same answer. Otherwise they are unknown, and the apply selects them with a dry run, again in each retry.
- **An address that leaves `addresses` is released.** The state cannot tell a configured address from an imported one, so the private state lists the configured ones. For older states, a port that requests a new address counts as not imported.
- **A replacement's deletion checks only the host.** The prototype also checked the addresses in another tenant, and refused a valid plan.
- **Every conflict is retried for `wait_timeout`, until the first timeout.** Without that limit, 1,000 conflicting creations would take 100 timeouts on Terraform's ten workers, or 50 minutes.
- **Below feature version 5 a rename replaces**, with a warning. The plan detects that by one dry run, because tenant and scheduler tokens cannot read the cluster's status. A read-only operator token reads the status.
- **A move is conditional on `bound_version`.** A deletion is not: a scheduler may move a port between the plan and the apply, and the plan does not show a host as the reason for a deletion.
- **A port or subnet that is missing under its name is looked up by ID.** Once other writers can rename ports, "not found" no longer means "deleted": the provider would have created a second port, and `destroy` would have left the first. One listing for each tenant and run serves all lookups.

## Costs

- Updates that form a cycle fail: two ports, or two subnets with ports, cannot exchange names or addresses in one apply. A chain succeeds if Terraform's workers hold all of it at once. Merging concurrent updates into one write was rejected, because it would again depend on what else the plan contains.
- Renumbering a subnet with ports needs a new name and `create_before_destroy`. The error says so.
- A port that is tainted, relabeled, replaced with `-replace` or moved to another tenant can be deleted before its name or address is refused.
- A host token cannot update ports, so with it a new name or new `subnets` needs `-replace`.

## Wrong guesses

- The prototype planned addresses without reading any subnet. It would have missed a lost address of a port that omits `addresses`, and made the addresses of every imported port unknown, which replaces the resources that use them.
- The first version asked the cluster at plan time whether a renamed subnet has ports. The answer changes if the same apply deletes those ports, so the second plan could differ. It now uses the answer of the last refresh.

## Checks

720 random edits of names, prefixes, hosts, addresses, subnets and next hops were applied, some after another writer's change. 443 succeeded, each with an empty next plan, and 277 were refused. None deleted a port or gave an inconsistent plan.
So the non-empty plan that was once reported after a rename did not occur.

## Tests

Each test used to start eight daemons, for over 420 s in all on two cores. Now the tests share one cluster of four, with a tenant each, and only those that stop a process start their own.
The daemons are children of the test binary, and get `SIGKILL` when it exits.

## A refused rename also stops `destroy` and `refresh`

Both plan the configuration first. A fix that read the parent's command line from `/proc` worked, and was removed again: it is the mechanism that this redesign deleted, and it has to
follow Terraform's flag parsing. Any other invalid configuration stops those commands too, nothing is lost, and the error names `-refresh=false`.
