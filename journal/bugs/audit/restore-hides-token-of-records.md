# After a restore, nothing identified the token of discarded writes

**Found by** an independent tester. The records of a token that the backup lacked had an empty `token_name`, and no record had its ID.

**Cause.** A record stores the token's ID, and the name comes from the current table. The record of the token's creation had only the name.

**Fix.** That record has `created_token_id`. This also covers evicted tokens. Storing the name in each record was rejected: a tenant's shard does not know it, so every log entry would have to carry it.

**Test.** `TokenCreationHasItsID`, in the API tests.

**Cost.** One more field in the audit store and the API. Records that release 5 wrote lack it.
