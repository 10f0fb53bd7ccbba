# Terraform silently forgot a resource after a lost response

**Found by** a model testing the clients. After the response to a rename was lost, `destroy` exited with 0 and left the allow rule. After that to a deletion was lost, the next
`destroy` did not warn that a host still had the rule.

**Cause.** A resource that was not found left the state at once.

**Fix.** The state keeps the new name of a rename with an unknown outcome. If the old name is gone and the new one exists, the run fails and says what to import.
Every absent resource also waits for its tenant's version, and warns if that is not in force.

**Second fix.** OpenTofu's `destroy` discards the warnings of its refresh. So an absent resource stays in the state while its deletion is not in force, and `Delete` warns.
If it is still configured, its update creates it. An error would block every run while a host is down, and `prevent_destroy` would refuse a replacement.

**Tests.** `TestDestroyReportsARuleWhoseRenameHadAnUnknownOutcome`, `TestDestroyWaitsForAnEarlierDeletion`, `TestResourceIsRecreatedWhileItsDeletionIsPending`.

**Cost.** One read for each absent resource. While a host is pending, a plan shows its creation as an update with a new `id`.
