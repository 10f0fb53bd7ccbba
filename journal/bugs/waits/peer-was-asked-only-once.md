# A restarted controller asked its peers only once

**Found** by CI, in `TestRestartedControllersSkipAPausedFrontendThroughAPeer`. After two controllers had restarted beside a paused frontend, a wait named a dead host until its timeout.

**Cause.** A controller without that frontend's clearance runs the wait on a peer. It made one call, with the longest timeout. If that failed, or reached the other restarted controller before this knew
that it lacks the clearance too, nothing asked the third. Which of the two happened was not determined.

**Fix.** Each call lasts at most 2 s, and is repeated until the wait ends.

**Test.** That test, in 12 to 14 concurrent processes on 26 cores. Seven of 12 processes had a failure within three runs before the fix, and none of 70 runs failed after it.

**Cost.** A blocked wait on such a controller calls a peer every 2 s, or five times a second while all peers refuse.
