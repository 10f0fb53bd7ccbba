# `cluster finalize` succeeded on a controller of the earlier release

**Found by** a model testing the operator's tools. With one of three controllers on a2b6ac0, 8 of 30 runs exited with 0, and the feature version stayed 3.

**Cause.** That controller answers that its own latest version is reached, and the command did not read the version.

**Fix.** The command exits with 3 unless the answer has at least its own release's version.

**Test.** `TestFinalizeFailsOnAControllerOfAnEarlierRelease`.

**Cost.** The command also exits with 3 when it has finalized an upgrade to an earlier release. Its message states the version.
