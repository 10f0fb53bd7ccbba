# Packets are lost when a move reaches its new host late

**Found** by `fathom-bench` at 50,000 changes/s; [overload-violations.md](../../measurements/overload-violations.md) has those runs and the likely cause.

It did not repeat in two runs of `reference.yaml --scale 0.05 --change-rate 50000 --duration 30s` on 32 otherwise idle cores. Seed 79245027 passed. Seed
80928996 was invalid, with a late generator and refused changes, and lost no packet either.

**Cause,** shown in one agent: a packet waits for its port, the port arrives with a later version, and the packet is decided again. If a change has denied it
meanwhile, it is dropped. That breaks the promise only if the host is over 1 s late.

**Fix.** A held packet keeps a verdict that was current when it arrived. It was sent before the host reported any later version, so none of those binds it. A
restarted host that has not resynchronized does not know its reports, and has its held packets decided again.

**Tests.** `TestPacketThatWaitedForAMovedPortKeepsItsVerdict`, `TestHeldPacketThatMayFollowAReportIsDecidedAgain`.

**Cost.** In such an overload, a packet that was sent before a denial can arrive up to 4 s after it. A host that is over 5 s late still has its packets decided
again, and nothing can deliver a packet whose port is deleted before its host learns of it. The runs at 50,000 changes/s were not repeated.
