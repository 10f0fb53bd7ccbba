# A rolled-back server started from a removed peer, and undid an `in_force`

**Found by** the model `spec/servers.pml`, and documented as a limit until an [independent review](../../measurements/review-of-impossible-limits.md) refuted the argument for that.
A gateway returned on a credentials directory from before another gateway's removal, reached only that one, and delivered a flow whose denial was in force.

**Cause.** Only `removal.json` kept a server from trusting a removed peer, and the rollback took that with it.

**Fix.** The hosts carry the knowledge that the disk can lose.

1. The list counts its removals. Once every listed server has saved one, a further entry records it as confirmed, and is a baseline. No host is tracked in between.
2. A host gets the confirmed count with its pool, and puts it in each packet for a gateway. The two bytes of the gateway token were unused in that direction.
3. A start without a quorum is provisional, with the peer's count, until the process is listed. A higher confirmed count, in a packet or in the list, voids it. A frontend needs only the list, because it serves no host before it has reached that host's positions.

A server with a sound disk has saved every confirmed removal, so it is never stopped. A start from an inactive list, with a directory from before the activation or a restore, had the same fault and is provisional too.

**Simpler designs that fail** in `spec/removal_stamps.pml` or by argument:

| Design | Fault |
|---|---|
| Hosts send their position in shard 0, or the last removal, without a confirmation | It stops a sound gateway that crashed before the removal (`STAMP_BEFORE_CONFIRMATION`). |
| The gateway asks whether its peer is in a host's pool | The peer may be a frontend, or another rolled-back server (`PEER_FORGETS_LIMIT`). |
| The gateway compares the stamp with its replica's list | Shard 0 can catch up while the tenant's shard does not. |
| Only probes carry the stamp | Hosts send packets to a restarted gateway without probing it. |

**Tests.** `TestRolledBackGatewayServesNoStaleStateOfARemovedPeer` failed before the fix. Its first version did not: the hosts had a later version than the removed gateway, and their packets demanded that.
`TestGatewayThatMissedARemovalForwardsAfterAStartFromTheRemovedPeer` is the execution that must keep forwarding. The seeded simulation does not count removals.

**An independent tester** then found these faults in the fix, all outside the model:

| Fault | Fix |
|---|---|
| Epochs are times, not consecutive numbers. After 3% of restores, a stamp of the former epoch stopped sound gateways. | A stamp counts only with a version of the gateway's epoch. A host forgets its stamp when its epoch changes. |
| That rule ignored the stamps for a tenant that was created after the restore, whose versions start at 1. | It applies only to tenants that the restore has raised. |
| A host of the former epoch replies with its peer's version. | A reply refutes no start. After those 3% of restores, a provisional gateway still drops it. |
| A rolled-back registrar's answer freed a skipped frontend. | The answer has the removal count, as a peer barrier has. |
| Name queries had no stamp. | They have one. |
| An agent of release 5 returns a packet with a gateway's token, which was read as a stamp. | A start without counted removals ignores the stamp of a returned packet. |

**Cost.** A removal takes one more log entry and baseline, and finalization counts as one. A host that falls silent before the last listed server has confirmed is untracked.
A packet costs its host one assignment, and a batch costs its gateway one comparison with nil. The fix needs feature version 6. The stamp cannot tell a peer that is over 2,048 removals behind.
