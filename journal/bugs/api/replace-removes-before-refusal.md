# `cluster replace` removed a controller before refusing its successor

Found by a model testing the operator's tools. With another member's address, a healthy controller was removed and revoked.

**Cause.** Only the addition compared the new name and address with the members.

**Fix.** The command compares them first.

**Test.** `TestCommandsThatWriteCredentials/RefusedReplacementRemovesNoController`.

**Cost.** None.
