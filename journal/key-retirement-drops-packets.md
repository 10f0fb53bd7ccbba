# A key rotation dropped packets in flight

**Found** by a model testing the packet path. With a queue of 100 ms in the underlay, rotations lost packets as `unknown_key`.

**Cause.** The old key was retired milliseconds after the last process had started to send with the new one.

**Fix.** The step `retire` waits 2 s after it has seen all acknowledgements. The wait is in the controller, so it covers every client. A packet that is delayed
for longer is still dropped.

**Tests.** `TestRetirementOfAKeyWaitsForQueuedPackets`.

**Cost.** A rotation takes 2 s longer.
