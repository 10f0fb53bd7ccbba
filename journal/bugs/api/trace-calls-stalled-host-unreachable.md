# A trace called a host with a hung disk unreachable

**Found** by a model reviewing the code, and shown in the frontend's state machine.

**Cause.** A frontend confirms a session by a round trip, which ended only with the acknowledgement of a saved update. The expiry of idle direct rules waits for
the same round trip, so those stayed too.

**Fix.** The report of an applied update ends it.

**Test.** `TestHostWhoseDiskHangsIsReachable`.

**Cost.** None. A host reports early only once a commit has taken 250 ms, so a trace that itself causes the first hanging commit still says `unknown`.
