# A restore forgot a gateway that was down

**Found by** a model testing [the list of known servers](../credentials/ca-replacement-locks-out-restarting-gateway.md). After a restore, replacing the CA locked the gateway out again.

**Cause.** I had started each restored epoch with an empty list, lest an old backup bring back retired servers. Revocations outlast a restore, so that was needless.

**Fix.** The epoch starts with the backup's list, and each controller adds the servers that it knew before.

**Test.** `TestServersStayKnownAcrossARestore`.

**Cost.** None.
