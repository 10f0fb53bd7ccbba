# A host that was enrolled after a restore distrusted the CA

**Found** by a model testing the operator's tools. After the restore of a backup from before `ca activate`, a host that was enrolled within a minute refused
every frontend for good.

**Cause.** New credentials have no policy, so the backup's counted as newer, and replaced their authorities. Controllers repaired shard 0's policy only once a
minute.

**Fix.** A daemon ignores a policy that is older than its own certificate, and controllers check shard 0's policy every second.

**Tests.** `TestCredentialsIgnoreAPolicyOlderThanTheirCertificate`.

**Cost.** None.
