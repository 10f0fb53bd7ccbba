# A step of the CA's replacement gave up before its timeout

**Found by** a model testing the operator's tools. `certificate ca activate --timeout 40s` and `ca retire` exited with 3 at once, four times, mostly on saturated cores.

**Cause.** The command waited until nothing blocked the step, and then sent it once. The controller inspects all processes again, and one that reconnects or answers late in between blocks it.

**Fix.** The command goes back to its wait after such a refusal, as `key rotate` does. With `--request-id` it does not, because that ID's refusal is final.

**Test.** `TestAuthorityStepIsRepeatedUntilItsTimeout`.

**Cost.** A refusal that the status does not show, such as a missing key, is reported only after the timeout.
