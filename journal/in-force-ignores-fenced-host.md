# A fenced host kept forwarding after `in_force`

**Found** by a model testing the packet path. After `host fence`, a deny rule and the deletion of two ports on that host, a wait said `in_force` while the ports
went on exchanging packets by their direct rule.

**Cause.** Waits stop counting a fenced host, because it may be dead. A running agent treated `REASON_FENCED` like any refusal, and kept its slice.

**Fix.** On that refusal, from its session, a new connection or its standby connection, the agent removes every port and saves the empty slice. The refusal
carries the frontend's positions. The host adopts them, so a frontend that has not reached the fence cannot send the slice again, and it ignores a fence of an
epoch that it has left. A wait counts a fenced host until its frontend has ended the session, or has been silent for 5 s. A host that was enrolled after a
restored backup gets the same refusal, so it drops the discarded state too.

A permanent mark on the disk was rejected: the previous release would ignore it, and a second restore can bring such a host back.

**Tests.** `TestFencedHostStopsForwardingAcrossRestarts`; `TestOtherRefusalsAndFenceOfEarlierEpochKeepPorts` is its control.

**What cannot be fixed.** A host that reaches no server must keep forwarding, and no server can tell it from a dead one. Fencing or deleting it is the
operator's statement that it is gone, after which waits do not count it. Its direct rules to its own ports, and to other hosts that are cut off, last until it
reaches a frontend.

**Cost.** The VMs of a fenced host lose their network at once.
