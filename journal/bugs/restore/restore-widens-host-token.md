# A restore turned a host's token into an operator's

A model testing the operator's tools restored a backup of c72763b and went back to that release. A host token that was created after the backup then deleted another tenant.
The restore had imported every token without a tenant as a replacement operator token, and c72763b ignores the host scope.

Host tokens are no longer imported, and no token is imported with a limit that the backup's feature version lacks. Host tokens from after the backup must be
created again, like every other discarded write. The test is `TestRestoreImportsNoTokenThatAnEarlierReleaseWouldWiden`.
