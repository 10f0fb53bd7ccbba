# Contained panics could block a controller

Both cases need another bug first. An independent review found the first, and the project's own record had the second.

A panic in a wait was recovered by the API's handler while the claims were locked, so every later wait of that controller blocked. Unlocking by `defer` was rejected, because half-changed
claims could end a wait early. Such a panic now stops the process, as the known issues said. The test is `TestPanicInAWaitIsNotContained`.

A tenant could repeat a dry run that panics, and each repetition blocked its shard for a rollback. Its dry runs, including those that precede a new public address, are now refused for
100 times that duration. The test is `TestTenantCannotRepeatADryRunThatPanics`.
