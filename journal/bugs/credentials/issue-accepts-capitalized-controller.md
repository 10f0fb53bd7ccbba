# `certificate issue Controller` wrote unusable credentials

Found by a model testing the operator's tools. The command refused only the lowercase role. It needs an operator token, so nobody gained access.

**Cause.** The controller normalizes the role, and the command did not.

**Fix.** The command normalizes it too.

**Test.** `TestCommandsThatWriteCredentials/ControllerRoleIsRefusedInAnySpelling`.

**Cost.** None.
