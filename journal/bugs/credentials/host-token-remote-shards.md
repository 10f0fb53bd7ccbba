# A host token needed all its tenants' shards on one controller

**Found** by a model testing the core. With seven controllers, none could create a token for 32 tenants.

**Cause.** The tenants were read from local replicas only.

**Fix.** They are read concurrently through the forwarder. Only a missing or invalid name is a refusal.

**Tests.** `TestForwardedHostToken`.

**Cost.** None.
