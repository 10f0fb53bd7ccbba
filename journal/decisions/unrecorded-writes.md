# A write that no voter records has an unknown outcome

**Problem.** A result was returned after 250 ms even if no credentials directory had stored its entry's ID, so that a cluster with read-only credentials kept writing.
A rollback of all data directories before the next periodic save then lost an acknowledged write silently. A test with three failed directories showed the acknowledgement.

| Option | Assessment |
|---|---|
| Keep the escape, and warn | The loss stays silent. |
| Ask the witnesses too | Needs a new call, and only moves the case. |
| Refuse before proposing | Cannot cover a disk that fails after the commit, so the unknown outcome is needed anyway. |
| Answer "outcome unknown" | Chosen. One writable directory among a shard's voters is enough, and a retry with the request ID returns the result. |

**What the prototype lacked.** It waited forever for a stalled disk, and failed a whole batch if one shard had no working voter. The wait now ends after 5 s, and the outcome is by shard.

**Readiness.** The last save alone says nothing on an idle controller, or right after an upgrade, and would never recover without a write. So an idle controller rewrites the file every 2 s.
A check of the permissions was rejected, because it misses full and stalled disks.

**Cost.** If every voter's credentials disk is slow, writes wait for the fastest. An idle controller makes one synchronous write of 32 bytes per shard every 2 s.
