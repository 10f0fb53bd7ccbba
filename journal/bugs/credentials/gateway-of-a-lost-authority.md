# `status` omits a gateway that renewed under a lost CA

**Found by** a model testing the operator's tools. It took a backup, ran `ca add` and `ca activate`, and restored the backup on controllers with their original credentials.
They refused a gateway that had renewed. For the 15 s that it watched, `status` listed no problem, and the gateway's `/readyz` said `ok`. a2b6ac0 does the same.

**Cause.** The restored cluster has never known the new CA, so the refusal is right, and the controller logs it. `status` lists the gateways that are connected, and a refused handshake has no trusted name.

**Not fixed.** No fix was tried. `TestKnownIssueStatusOmitsAGatewayThatRenewedUnderALostAuthority` is expected to fail.
