# Renumbering changed a port's first address, and three refusals of valid input

Independent testers found these.

| How it showed | Fix | Test |
|---|---|---|
| A port's address in a renumbered subnet moved behind its other ones, and so did outside traffic and the DHCP lease. | An allocated address takes the position of a released one. If several could become the first, the update is refused: a second tester showed that any choice can be wrong, and `subnets` is a set. | `TestAllocatedAddressTakesThePositionOfTheReleasedOne` |
| A port could not change subnets in a tenant above its quota, because the dry run that allocates creates a port. | A dry run of a load balancer then allocates. A scheduler token cannot do that, and is still refused. | The same |
| The attribute `token` was refused with a `client.yaml` that has none. | It is applied before the validation. | `TestTokenAttributeCompletesAConfigWithoutAToken` |
| `-generate-config-out` wrote `subnet = ""` for a public load balancer, which the schema refused. | That is valid with `public_address`. | `TestGeneratedConfigurationOfAPublicBalancerIsValid` |
