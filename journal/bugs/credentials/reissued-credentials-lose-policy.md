# `certificate issue` removed a running daemon's saved policy

**Found** by a model reviewing the code, and confirmed by the test. After its next restart, the daemon knew no revocation until it had its feed.

**Cause.** The command writes `ca.crt` without a policy, and the daemon remembered having saved it.

**Fix.** Each reload of the directory notes the version that it really has, so the policy is saved again.

**Tests.** `TestPolicyIsSavedAgainAfterTheCredentialsAreReplaced`.

**Cost.** None.
