# The default rule's remote addresses

`allow-internal` matched every peer, so a router VM exposed every guest to outside addresses. It must match the tenant's own addresses, also after subnets change.

| Option | Outcome |
|---|---|
| The controller rewrites the rule's prefixes with each subnet change | A rule has 64 prefixes and a tenant 256 subnets, and a user's edits would conflict with the controller's. |
| A new Boolean field | `rule update allow-internal --remote-prefix 10.0.0.0/24` would no longer narrow the rule, and a program that copies rules without the field would widen it. |
| The keyword `internal` in `remote_prefixes` | Kept. Files, exports and updates need no new field. A program that parses the list must know the keyword. |

The keyword is evaluated for each packet. That costs nothing for an address that a port owns, and one route lookup for any other source address.
