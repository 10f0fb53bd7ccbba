# `status` omits a gateway that renewed under a lost CA

**Found by** a model testing the operator's tools. It took a backup, ran `ca add` and `ca activate`, and restored the backup on controllers with their original credentials.
They refused a gateway that had renewed. For the 15 s that it watched, `status` listed no problem, and the gateway's `/readyz` said `ok`. a2b6ac0 does the same.

**Cause.** The restored cluster has never known the new CA, so the refusal is right, and the controller logs it. `status` lists the gateways that are connected, and a refused handshake has no trusted name.

**Fix.** Each listener records the peers whose handshakes fail for a certificate, at either end, and `status` lists them by address under `Problems`.
A peer appears after 1 s of failures, since a change of the policy causes shorter ones, and disappears with its next success or 5 s after its last attempt.
Anyone who reaches the port can add to the table, so it holds 256 peers, and `status` shows 10.

**Test.** `TestStatusListsAGatewayThatRenewedUnderALostAuthority`.
