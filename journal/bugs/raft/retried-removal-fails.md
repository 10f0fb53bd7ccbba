# A retried removal of a controller got an error

**Found by** a model reviewing the code. If the answer to `RemoveController` was lost, its retry was refused with "no member is named", although the call is declared idempotent.

**Cause.** The membership keeps no former members.

**Fix.** The call succeeds for a name that is no member and whose certificate is revoked, or whose removal the controller has seen. An unknown name is still refused.

**Test.** `TestRepeatedRemovalOfAControllerSucceeds`.

The first fix did not revoke again. A model testing it showed that a member which was added again and then dropped by a recovery kept its certificate.

**Cost.** Each repetition changes the certificate policy, and revokes a certificate that was issued for that name meanwhile.
