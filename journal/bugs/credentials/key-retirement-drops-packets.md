# A key rotation dropped packets in flight

**Found** by a model testing the packet path. With a queue of 100 ms in the underlay, rotations lost packets as `unknown_key`.

**Cause.** The old key was retired milliseconds after the last process had started to send with the new one.

**Fix.** The step `retire` waits 2 s after it has seen all acknowledgements. The wait is in the controller, so it covers every client.

**What cannot be fixed.** A packet that is delayed for longer is still dropped (`TestKnownIssuePacketThatIsDelayedPastItsKeysRetirementIsDropped`). A fenced host has the old key, so it can make the
same bytes later, and a finished rotation must refuse those. The rotation could wait for the packet, but the underlay bounds no delay, and a lost packet looks like a delayed one. So any wait that
ends drops some packet, and a longer one leaves a compromised host its access for longer.

A second model checked this argument.

**Tests.** `TestRetirementOfAKeyWaitsForQueuedPackets`.

**Cost.** A rotation takes 2 s longer.
