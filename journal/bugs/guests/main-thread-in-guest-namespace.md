# The agent's main thread stayed in a guest's namespace

**Found by** a model reviewing the code. In a few percent of starts, a deleted namespace lived on, and its port stayed attached.

**Cause.** A goroutine entered the namespace on a locked thread, which was to end with it. Go parks the main thread instead of ending it.

**Fix.** A goroutine that finds itself on the main thread holds it while a second goroutine does the work.

**Test.** `TestMainThreadNeverEntersAGuestNamespace`.

**Rejected.** Returning the thread to its own namespace leaves a moment in which `ip netns pids` lists the agent, and cleanup scripts kill what that lists.

**Cost.** Occasionally one more goroutine.
