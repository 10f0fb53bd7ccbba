# `--max-replica-mib` admitted tag updates

**Found by** a model testing the operator's tools. With creations refused at 4 MiB, giving every port 16 tags grew the replica to 11 MiB.

**Cause.** A port gets an overflow record for more than four tags, or two addresses of one family. The check knew only of three addresses.

**Fix.** At the limit those updates are refused too. A rate limit, which also needs the record, is still accepted: a tenant cannot set it, and an operator may need it.

**Test.** `TestFullReplicaRefusesTheUpdatesThatEnlargeAPort`.

**Cost.** At the limit, such an update is refused even if its port already has the record.
