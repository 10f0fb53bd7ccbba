# `port move --wait` ignored the old host

Found by a model testing the clients. It printed `in_force` while the cut-off old host answered every packet of an offloaded flow.

**Cause.** The command waited only for the gateways and the port's new host.

**Fix.** It waits for the whole tenant. `fathom wait` without `--version` also names the tenant by the ID whose version it read. Only `port create --wait` and CNI `ADD` still [narrow a wait](port-create-wait-ignores-former-owner.md).

**Test.** `TestWaitOfWrite/MoveWaitsForThePreviousHost`.

**Cost.** A move from a dead host exits with 5 until that host is fenced. `fathom wait --port` is the earlier wait, and `TestConnectionSurvivesCrashesAndAbandonedMoves` now uses it.
