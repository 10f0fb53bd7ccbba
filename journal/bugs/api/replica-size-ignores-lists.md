# `--max-replica-mib` ignored DNS settings and addresses

Found by a model testing the core. Subnets took about 700 bytes and ports 540, but counted as 64 and 130.

**Cause.** The estimate had one size for each kind.

**Fix.** It counts DNS settings and the overflow records of ports. At the limit, updates that add them are refused like creations.

**Test.** `TestReplicaSizeEstimateCountsDNSSettingsAndAddresses`.

**Cost.** A cluster with such resources reaches its limit sooner.
