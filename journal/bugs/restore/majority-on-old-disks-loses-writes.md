# A tenant shard served from a majority of old disks

**Found by** a model testing the core. Two of five controllers were down during a write, and the other three returned on disks from before it. The write was gone,
its version was issued again, hosts kept the lost port, and a wait for the new write said `in_force`.

**Cause.** The voters' reports agreed on a log without the write. Only shard 0 compared that with anything outside the data directories.

**Fix.** Every controller, frontend and gateway keeps `progress.json` beside its credentials: for each shard, the highest committed index and the latest entry whose term it knows.

- After a quorum has restarted, a shard waits for a majority of the witnesses, and refuses to start behind them or behind any voter's file. Nothing is stored, so it starts
  when the right disks are back.
- A process that connects later is compared with the log before its file is advanced. A difference stops the shard on every controller, and their manifests remember that.
- Either way `status` reports the loss, and only a restore or recovery continues. Its new epoch issues no version again, and makes every host reload.

| Option | Assessment |
|---|---|
| Only the positions that running frontends and gateways acknowledge | Kept, because it has no delay and works with earlier releases. A power loss erases it, and an uncommitted tail can hide a lost index. |
| More fields in `witness.json` | An earlier release would drop them, fail the MAC, and abstain at a cold start. |
| Acknowledge a write only after witnesses have saved it | Closes the last gap, but makes every write depend on the gateways' disks. |

**What is left.** A loss is silent only if every process that knew of the write forgets it: that includes the [credentials directory of the controller that acknowledged it](old-disks-after-power-loss-reissue-version.md).
No surviving state then differs from that of a cluster in which the write was never made. The progress has no MAC, so a compromised gateway can force a recovery.

**Tests.** `TestTenantShardOnOldDisksWaitsForTheCurrentOnes`, `TestLateWitnessStopsAShardThatStartedFromOldDisks`, `TestProgressSurvivesARestart`. `spec/progress.pml` is safe,
and has a counterexample for each of: no witnesses, one answer, indexes without terms, and a reused term. It later gained the saved acknowledgements, witnesses that forget, and the hosts' indexes,
with counterexamples for an answer before the save and for trusting one host.

**Cost.** Each server writes a small file four times a second while shards change. A tenant shard whose quorum restarts now needs the witnesses, as shard 0 did.
