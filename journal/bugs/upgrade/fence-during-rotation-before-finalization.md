# Before finalization, `key rotate` did not notice a fence

**Found by** a model reviewing the fix of [exposed-key-survives-rotation.md](../credentials/exposed-key-survives-rotation.md). The command could end with a key that a host had received just before its fence.

**Cause.** The record of an exposure is in snapshots only from feature version 4, and was not kept at all before.

**Fix.** Each controller keeps it in memory. After a snapshot it assumes an exposure, and finalization resets it, so that replicas agree from then on.
A controller of a2b6ac0 does not state it. The command then rotates again unless the registry's version has advanced by exactly its own steps.

**Tests.** `TestFenceDuringARotationIsNoticedBeforeFinalization`, `TestRotationNoticesAFenceOnAControllerOfAnEarlierRelease`.

**Cost.** A needless second rotation if a controller restarts meanwhile or, with a2b6ac0, if any host changes.
