# `apply` refused a rename to a used name

Found by a model testing the clients. A file that renamed `main` to `legacy` and added a new `main` exited with 3.

**Cause.** Subnets were paired by name first, so the plan changed a prefix in use.

**Fix.** They are paired by prefix, then by name. Subnets that exchange names use a temporary one, and growth comes last.

**Test.** `TestSubnetIsRenamedToAUsedName`.

**Cost.** None.
