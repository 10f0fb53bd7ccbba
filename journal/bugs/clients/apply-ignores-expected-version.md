# `apply` ignored `--expected-version` without a difference

Found by a model reviewing the code. A wrong version exited with 0.

**Cause.** Only the write checked the version, and none was sent.

**Fix.** `apply` compares it with the version that it reads.

**Test.** `TestApplyBesideOtherWriters/ExpectedVersionWithoutDifference`.

**Cost.** None.
