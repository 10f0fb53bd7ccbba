# A contained panic in a wait kept its locks

**Found** by a review, with a component test. It needs another bug first. The API server answers a call that panics, but three functions of a wait unlocked without `defer`,
so every later wait and settlement of that controller blocked.

**Fix.** They use `defer`. The package's other unlocks without it are in goroutines whose panic stops the process, or guard only assignments.

**Test.** `TestPanicInAWaitReleasesItsLocks`. **Cost.** None.
