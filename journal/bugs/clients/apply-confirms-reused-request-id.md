# A reused request ID confirmed an unsaved file

Found by a model testing the fixes of the clients. A deny rule that was never saved exited with 0 and `in_force`. The fix for retries had introduced this.

**Cause.** Any difference in a resource that a later write had changed counted as explained.

**Fix.** A generated request ID ends with a fingerprint of the file, which identifies the write exactly. For a user's ID, each such resource must match the saved operation, or have been absent. If the audit records cannot show that, the outcome is unknown.

**Test.** `TestApplyBesideOtherWriters/ReusedRequestIDConfirmsNoOtherFile`.

**Cost.** A retry with a user's ID exits with 4 if others have since changed a resource of the file that its write did not define.
