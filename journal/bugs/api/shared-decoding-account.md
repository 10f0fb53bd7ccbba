# One token's requests used another's share

**Found** by a model testing the core (one host's token got other hosts' calls refused) and a model testing the limits (a deleted tenant's token did that to its
successor). Read-only and scheduler tokens had no limit on request bytes at all.

**Cause.** Decoding was charged to the token's tenant name, which is empty for every host, and is reused. Limited operator tokens counted as full ones, also for
the calls in progress.

**Fix.** The account is the ID of the tenant, of the host, or of the limited operator token.

**Tests.** `TestRequestsOfOneAccountAreNotChargedToAnother`.

**Cost.** A scheduler or read-only token can send about 6 MB/s to each controller.
