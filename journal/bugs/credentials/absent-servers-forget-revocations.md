# Servers forgot a revocation that a recovery had lost

**Found by** a model testing [an earlier fix](../restore/servers-keep-discarded-policy.md). A recovery lost a gateway's revocation, and the policy changed while every server that had it was down.
On their return they adopted the new policy, and accepted the gateway.

**Cause.** A policy with a higher version replaced all revocations. Controllers asked for the servers' policies only until the epoch's first change.

**Fix.** A process keeps enforcing each unexpired revocation that a newer policy lacks, except a controller's, which the operator may have kept as a member. It stores the replaced policy
with its signature in `ca.crt`, and returns it in inspections. Controllers merge the revocations of every validly signed policy, whatever its version. The process then drops its copy.

A merge also counted as done when a concurrent change had made its proposal ineffective. It is now repeated until the policy has the revocations.

**Rejected.** Returning bare revocations would let any gateway revoke every other process.

**Tests.** `TestPolicyChangeKeepsTheRevocationsOfAbsentServers` and `TestRevocationOutlastsAPolicyThatLacksIt`.

**Cost.** In a cluster that was ever restored or recovered, a controller inspects each server once more after its start. A server of a2b6ac0 skips the new PEM block, and still forgets.
Hosts enforce what they remember, but are not asked for it.
