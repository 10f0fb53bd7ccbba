# Which samples a run is judged by

## Problem

A full-fleet run with one silent zone had a boot p99 of 2,844 ms in its worst 10 s, and printed `PASSED`. The verdict pooled the whole run, fault
workloads switched latency off, and after an outage of over 55 s some tenants were not judged at all.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When does an exclusion end? | When the restarted process is ready; or a fixed time after the fault was undone | The fixed time. Otherwise a slow recovery would excuse itself. |
| Samples in progress when an outage begins | Judge them; or leave out those that were due up to 1 s before | Leave them out. At a latency of 100 ms they are 1% of a window, so no system could pass. |
| Boots on faulted hosts | Plan around the faults; or exclude the samples afterwards | Afterwards. Faults from outside are known only then, and those boots still test safety. |
| Unknown outcomes after a long outage | Search the audit log; or keep retrying | Retry, and count only the seconds in which some write was saved. A shard ages its request IDs only while it commits, and audit records then had no request ID. |
| Quotas after refused deletions | A margin below the quota; or slots | Each rule or route takes a slot, and its creation deletes a previous occupant in the same write. No margin covers an unbounded number of refusals. |
| Disk faults | A small tmpfs, a file size limit, or FUSE | FUSE. It alone gives ENOSPC and a slow fsync on a real disk. Its overhead was not measured, so only the targets of disk faults use it. |

Only the chosen options were built.

## What it found at once

- `zone-loss.yaml` at scale 0.005, before the work on failover: a pooled boot p99 of 743 ms, which used to pass, and 3,314 ms in the worst window.
- Two seconds of a full disk stopped an agent's version reports for good. The store now reopens its database, and commits the failed batch first.
- The checker searched all of a tenant's hosts for a reachable one, for every version. A synthetic history of 9.7 million writes without any
  reachable host had not finished after 10 minutes. With at most 64 draws it takes 66 s.
