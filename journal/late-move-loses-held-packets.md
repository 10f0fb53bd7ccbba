# Packets are lost when a move reaches its new host late

**Found** by `fathom-bench` at 50,000 changes/s; [overload-violations.md](overload-violations.md) has those runs and the likely cause. **Open.**

It did not repeat in two runs of `reference.yaml --scale 0.05 --change-rate 50000 --duration 30s` on 32 otherwise idle cores. Seed 79245027 passed. Seed
80928996 was invalid, with a late generator and refused changes, and lost no packet either.

The mechanism is easy to show in one agent: a packet waits for its port, the port arrives with a later version, and the packet is decided again. If a change has
denied it meanwhile, it is dropped. That breaks the promise only if the host is over 1 s late.

Delivering a held packet by its first verdict was considered, and not built. It would deliver packets up to 5 s after a change has denied them, in the same
overload, and so trade this loss for a late revocation. It cannot help a packet whose port is deleted before its host learns of it.

**Test.** `TestPacketThatWaitedForAMovedPortKeepsItsVerdict` is expected to fail.
