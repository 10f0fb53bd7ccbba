# An alias passed the upstream's private records

**Found** by a review and an independent tester. A CNAME in a public zone that led to `11.0.0.10.in-addr.arpa` returned the operator's PTR record. For a target in `.internal`,
the response code and the rest of the chain showed whether the operator has that name, and a tenant's own alias for `db.internal` never resolved.

**Cause.** The filter had its own list of private names, with only `.internal`, and looked at records instead of at the chain.

**Fix.** The filter uses the classification of queries. The agent follows the chain to the first name that may be the tenant's, discards the rest, and resolves that name like a query.
If the tenant lacks it, the response has only the aliases, with `NOERROR`, whatever the upstream knows. A public reverse name outside the subnets keeps the upstream's answer, which classless delegation needs.

**Test.** `TestAliasForANameOfTheTenantIsResolvedInTheTenant`.

**Cost.** A second round trip to a gateway, only for such aliases.
