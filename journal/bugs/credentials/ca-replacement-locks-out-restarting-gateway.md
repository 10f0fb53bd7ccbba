# Replacing the CA locked out a restarting gateway

**Found by** a model testing the operator's tools. All three steps succeeded while a gateway rebooted, and it could never connect again.

**Cause.** The steps waited for the servers in one controller's memory. That forgot a server at its graceful stop, after five minutes of silence, and at the controller's restart.

**Fix.** The membership records each frontend and gateway until its certificate is revoked. A stop cannot be told from a reboot, so only the operator can say that a
server will not return. `key rotate` had the same gap after a controller's restart. It now waits for each recorded gateway, unless that announced its stop and so holds no key.
The list is not in the state machine, because [finalization](../upgrade/finalize-ignores-stopped-gateway.md) needs it while earlier releases still read the log.

**Test.** `TestServersThatAreDownBlockStepsUntilTheyAreRevoked`.

**Cost.** Shrinking a pool needs `fathom certificate revoke`.
