# A restarted controller could not skip a paused frontend

**Found** by an independent tester. With a paused frontend and one idle dead host, waits timed out on a controller that had restarted since the pause, and passed on the others.

**Cause.** Skipping a frontend needs its last clearance, which only the memory of the controllers that received it has.

**Fix.** A controller that lacks the clearance of a listed frontend also runs the default wait on another replica of the shard, and takes its `in_force`. A peer that lacks one too
refuses at once, so the next is asked. Only default waits are passed on, because release 5 can answer a wait for ports falsely; a wait for ports passes on its fallback.

**Rejected.** Answering `unavailable` would fail the waits that claims can end, and all waits once every controller has restarted. Copying clearances between controllers needs a protocol.

**Test.** `TestRestartedControllersSkipAPausedFrontendThroughAPeer`.

**Cost.** One more call per wait in that state, and a new request header that release 5 ignores. If every replica has restarted, the wait needs every host, as before.
