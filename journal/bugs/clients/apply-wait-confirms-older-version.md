# `apply --wait` confirmed an older version

Found by a model testing the clients. The second of two concurrent applies found no difference, and reported `in_force` for the version before the file's deny rule.

**Cause.** The version came from the first read, and the compared resources from later ones.

**Fix.** Without a difference, `apply` reports and awaits the version that it read after the resources.

**Test.** `TestApplyBesideOtherWriters/AwaitedVersionCoversTheRead`.

**Cost.** None.
