# `key rotate` failed if two controllers disagreed about a gateway

**Found by** a chance failure of `TestKeyRotationWaitsForAGatewayWithoutItsFeed`. Right after a gateway's partition healed, the command exited with 1.

**Cause.** The command reads the blockers, and then requests the step. The controller that gets the request checks them again, and its own link to that gateway may not be back yet.

**Fix.** The command treats that refusal like a blocker, and tries again until its timeout. It does the same if a concurrent rotation has saved the step first.

**Test.** `TestRotationRepeatsAStepThatAnotherControllerFindsBlocked`.

**Cost.** None.

**The first fix never ran,** because the command's error type hides the code. Its own test showed that, and so did a model testing concurrent rotations.
