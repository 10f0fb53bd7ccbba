# A reply was lost while a backend was added again

**Found by** `TestServicesUnderChangesAndFaults`, in two runs. A host without a session had missed its backend's removal, and reconnected while that backend was added again. One or two replies to the outside were lost.

**Cause.** Let version 12 remove the backend, and version 13 add it again. A gateway at 13 sends a request to the host, which delivers it at 11. Two races then lost the reply:

- The host applied 12 before the guest answered. It took the reply for one of an ended connection, dropped it, and would have reset a TCP socket.
- The reply had the version of the flow's first request, which preceded the removal. A gateway at 12 dropped it as spoofed. This needs no host without a session, only a flow that returns to its former backend.

**Fix.** A backend's entry keeps the version of its last request, and the reply states it in the field of a pin. A gateway that would deny the reply first waits for that version. While the host's slice is older, the host leaves the decision to a gateway, also with `--passthrough`.

**Test.** `TestReplyFollowsTheVersionOfItsRequestWhileABackendIsAddedAgain`, `TestReplyWaitsForTheVersionOfItsRequestOnlyIfItIsDenied`. The races are from reading; the soak showed the loss too rarely to say which one it hit.

**Tried.** The first fix made that version the reply's own. In a busy tenant, every reply then waited at a lagging gateway: 431 public replies took 0.5 s in four partitions of a gateway.

**Cost.** 8 bytes per entry. A gateway of release 5 ignores the version, and keeps the second race.
