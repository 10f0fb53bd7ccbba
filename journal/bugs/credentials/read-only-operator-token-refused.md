# `--operator --read-only` was refused

Found by a model testing the operator's tools. The documented command exited with 2.

**Cause.** One group made `--host`, `--operator`, `--scheduler` and `--read-only` exclude each other.

**Fix.** `--read-only` excludes only `--host` and `--scheduler`.

**Test.** `TestFlagValues/ReadOnlyOperatorToken`.

**Cost.** None.
