# A revoked UDP flow resumed after a pause of its agent

**Found by** a model looking for twins of [the same bug after a restart](../../decisions/connection-tracking.md). After a pause of 1.5 s, most of 40 flows passed their deny rule again.

**Cause.** The resumed agent read the peers' packets before its guest's, and took its own pause for the second of silence after which the peer may open the flow.

**Fix.** One goroutine per process notes the time every 100 ms. After a gap of 300 ms, no opener changes for a second. A timer per host was rejected, because it would wake each simulated host.
A host that is stalled while its process runs was not covered, so [another rule](unobserved-silence.md) has replaced that goroutine.

**Test.** `TestPauseOfAHostIsNoSilenceOfARevokedOpener`.

**Cost.** Ten wake-ups per second, and two atomic loads per tracked packet. Neither was measured.
