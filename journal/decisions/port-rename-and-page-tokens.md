# A port rename invalidates page tokens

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
| Refuse a token after any rename in the tenant | One number per tenant. Chosen. |

The token has the version of the last rename, and must equal the stored one. Equality, not order, also refuses a token from a
history that a restore discarded. Until a tenant's first rename the token is only a name, so controllers of both releases accept
each other's tokens during an upgrade.

The cost: a tenant with several pages of ports that renames one between every two pages cannot be listed. The commands try five times.

## Other holders of a name

- A refusal of `update_fields` lists the valid fields, and is stored as the request's result. Adding `new_name` to that list before feature version 5
  would have made the replicas of two releases differ, although the new field itself is gated.
- The CNI plugin derives the name from the container. `DEL` reported success for a renamed port and left it behind. It now falls back on the ID in its record.
- I expected `apply` and the plugin to use `expected_generation`. Neither does: they use IDs and the tenant's version. But an export's fingerprint of a port
  contained the generation, so it got the bound version.
