# A resumed gateway delivered packets that were 20 s old

**Found** by a model running `silent-zone.yaml`: revocations timed out in every run, at c72763b too. A run of a2b6ac0 with seed 15927854 had 33 such probes of
800, and a round-trip p99 of 19.9 s in its worst 10 s.

**Cause.** The probe that was traced had been denied at once, and kept sending for 8 s. A packet of its last 0.3 s waited in the socket of the paused gateway.
When that resumed, the probe's rule had been deleted, and it delivered the packet, 20.0 s after its send. No version was violated, but an application got a
packet that was sent while it was denied.

**Fix.** A worker whose previous pass was over 1 s ago drops the datagrams that are older than that, by the kernel's arrival times. They count as `overload`
without a tenant. Dropping the whole queue after a stall was rejected: when a whole machine stalls, that would take the fresh packets of senders that resume
first.

**Test.** `TestWorkerDropsOnlyTheDatagramsThatExpiredDuringItsPause`. No revocation has timed out in the [later runs](../sessions/host-without-standby-leaves-late.md).

**Cost.** Those packets are lost instead of late, within the existing exemption: about 630 in a run instead of 63. The kernel reads its clock for each packet,
which was not measured.

**Later finds.** One of ten runs still had a round trip of 20 s, because the check ran only between passes. It now runs before each batch, and also covers these:

| Packets | After a pause | Test |
|---|---|---|
| Queued during a pass | Dropped by their arrival times | `TestWorkerThatIsPausedWithinAPassForwardsNoExpiredDatagram` |
| Read, but not sent | Each send call checks the batch's deadline; they count as send errors | `TestWorkerThatIsPausedAfterAReadDoesNotSendItsBatch` |
| In an AF_XDP queue, which has no arrival times | All dropped after 1.5 s without a batch, also fresh ones. An idle worker wakes twice a second. | `TestPausedWorkerEmptiesItsQueuesWithoutArrivalTimes` |
| In the backlog, or held for a version | Dropped | `TestDroppedBacklogIsCountedAndFreed`, `TestPacketThatWasHeldThroughAPauseIsDropped` |

That costs a reading of the clock per system call. A pause between that reading and the call still delays the call's packets, as a pause of the network would; no program can close that gap.
