# A running server could be removed from the list

**Found by** a reviewer, from the code, and then shown with real processes.

**Cause.** `fathom server remove` asked only the controller that took the call, and the removal after 5 minutes only the leader of shard 0. A controller that was cut from the server, or had just started, took it for dead.
The removal interrupted that server, and made a baseline.

**Fix.** Both ask every controller which servers it hears. A controller that has just started first gives the servers 0.6 s to connect.

**Tests.** `TestServerThatOnlyAnotherControllerHearsIsNotRemoved`, `TestSilentServerThatAnotherControllerHearsGetsANewTimeout`.

**Cost.** A removal takes up to 0.7 s longer while a controller is silent. The controllers' query has a new field. One of release 5 ignores it, and so counts as hearing no server.
