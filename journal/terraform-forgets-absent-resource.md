# Terraform silently forgot a resource after a lost response

**Found by** a model testing the clients. After the response to a rename was lost, `destroy` exited with 0 and left the allow rule. After that to a deletion was lost, the next
`destroy` did not warn that a host still had the rule.

**Cause.** A resource that was not found left the state at once.

**Fix.** The state keeps the new name of a rename with an unknown outcome. If the old name is gone and the new one exists, the run fails and says what to import.
Every absent resource also waits for its tenant's version, and warns if that is not in force.

**Open.** OpenTofu's `destroy` discards the warnings of its refresh, so only `plan`, `apply` and `destroy -refresh=false` show that one. An error would block every run while a host is down,
and keeping the resource in the state would keep `apply` from creating it again.

**Tests.** `TestDestroyReportsARuleWhoseRenameHadAnUnknownOutcome`, and `TestDestroyWaitsForAnEarlierDeletion`, whose last part is expected to fail.

**Cost.** One read for each absent resource.
