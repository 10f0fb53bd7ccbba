# An abandoned restore cannot start

**Problem.** A prepared directory discards the logs of every peer with a lower epoch, and an epoch is a clock reading. With a fast clock, a restore that the operator had given up
discarded later writes. In the other direction, a restore that met the served epoch of a fast clock adopted it, and silently had no effect. Tests with an epoch an hour ahead showed both.

| Option | Assessment |
|---|---|
| More rules on terms and clocks | The peers' files are equal whether their writes precede or follow the preparation. |
| A new cluster ID and a restore of every member, as in etcd | Breaks the documented procedure, and every server's credentials. |
| An expiry | Depends on the clock that is wrong. |
| A marker beside the credentials | Chosen. The prepared controller is the one process that sees both events. |

**The marker lists abandoned epochs.** Naming only the permitted one would refuse every restore that was prepared with another copy of the credentials, or by the previous release.

**Holes in the first design.**

- It judged by the manifest whether a restore had started. `cluster recover` on the abandoned directory rewrites that, and passed the check. The log of shard 0 is used instead.
- It marked only at a start, and so missed a restore that is prepared while its controller runs. That controller now polls the marker each second.
- While the clock is behind a known epoch, every attempt chose the same epoch, so the repeated command would have been born abandoned. It now skips marked epochs.
- A restore yielded to its own earlier attempt if a peer had adopted that, and to a prepared recovery of the other history. It refuses both.
- The command ignored the epoch of the `--revocations-from` directories. It now exceeds it, which avoids the repetition in the common case.

**A restore that is given up halfway.** A peer that had met the prepared directory kept its epoch, and passed it on. With the previous directory back in place, that one peer made four intact
controllers discard their logs, although nobody had the backup's data any more. Until a restore has served, a member therefore adopts it only from the prepared member. A controller that the restore
leaves out still learns of it from any peer, because it must stop serving. Refusing the marker's abandoned epochs instead would have saved only the prepared controller's logs.

**Two prepared restores.** Operators do run the command on every member, so the later epoch wins if the backups' digests are equal. At first it won in any case: a mistaken restore under a fast clock
then silently replaced the intended one. Now the member with the lower epoch refuses, and the operator removes one of the two.

**What stays.** `overtaken_restore.go` still protects writes when the restore has no marker. Cutting it down broke three scenarios that work.
