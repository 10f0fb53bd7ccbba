# `cluster remove --timeout 10m` gave up after 45 s

**Found by** a model reading the code. `cluster replace` had it too. The removal itself continued.

**Cause.** One call lasts at most 45 s, and the command repeated it only without `--timeout`.

**Fix.** It repeats the call until that timeout.

**Test.** `TestRemovalWaitsForATimeoutAboveThatOfACall`.

**Cost.** None.
