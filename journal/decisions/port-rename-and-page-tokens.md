# A renamed port keeps its position in a list

## Problem

Terraform could change a port's name only by deleting the port, which disconnects its VM. `UpdatePort.new_name` removes that
need. Routes, slices, attachments and connections refer to a port's ID, so the rename itself changes only the name table.

Lists are in name order, and the token is the last name. A port that is renamed across the token is omitted or listed twice.
Subnets had this bug. An export that omits a port is worse than a failed one, because the file is applied later.

## Options

| Option | Result |
|---|---|
| A token with the listed IDs, as for subnets | Up to 1,000,000 IDs. Rejected. |
| List in ID order | Changes the documented order, which `apply` and users rely on. Rejected. |
| Refuse a token only if a rename crossed it | Needs a log of renames with a retention. Not built. |
| Refuse a token after any rename in the tenant | One number per tenant. Built first. With 20,000 ports and 100 renames per second, all of 20 lists and exports failed, although the command tried five times. |
| Order all pages by the names as of the first, from a log of recent renames | Chosen. None of 20 failed, and each had every port once, also with the command of 563cfc69. |

The token has the version of the last rename before the first page. Each shard keeps its last 4,096 renames in memory, each with the former name and
the version of the rename before it. A page follows that chain back to the token's version, and gets `aborted` if it does not arrive there: after more renames,
on a controller that has loaded a later snapshot, or for a history that a restore discarded. The commands then start again, up to five times.
Until a tenant's first rename the token is only a name, so controllers of both releases accept each other's tokens during an upgrade.

A page shows current names, so two pages can have the same name for different ports. `export` and `apply` then read again.

## Other holders of a name

- A refusal of `update_fields` lists the valid fields, and is stored as the request's result. Adding `new_name` to that list before feature version 5
  would have made the replicas of two releases differ, although the new field itself is gated.
- The CNI plugin derives the name from the container. `DEL` reported success for a renamed port and left it behind. It now falls back on the ID in its record.
- I expected `apply` and the plugin to use `expected_generation`. Neither does: they use IDs and the tenant's version. But an export's fingerprint of a port
  contained the generation, so it got the bound version. That made every port look changed to the `apply` of 563cfc69, so now only a port that has changed
  since the export's version has it. For the others, a bound version above the export's shows a move.
