# `host get` failed for a crowded host on some controllers

**Found by** a model checking each message between controllers against the largest allowed state. With seven controllers and 99,000 ports of one tenant on one host,
`GetHost` failed on the two that lacked the tenant's shard: the answer had 13 MB.

**Cause.** An answer from another controller's replica had the limit of a command, 8 MiB.

**Fix.** It may have 256 MiB. It already travelled in fragments.

**Test.** `TestAnswerToACallMayExceedTheSizeOfACommand`.

**Cost.** A large answer delays the appends between those two controllers for the time of its transfer.
