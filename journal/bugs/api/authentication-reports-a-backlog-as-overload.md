# A follower that caught up refused writes as an overload

**Found** by an independent tester. After a pause of 2.5 s, a follower answered writes with `resource_exhausted`, although the API promises `unavailable`. Neither a client nor a forwarding controller then tried another replica.

**Cause.** Only the pipeline of tenants' writes converted the code of an apply backlog. Authentication and the commands of the system shard did not.

**Fix.** `apierror.NewNotSaved`, which describes every such failure, converts it. The tester's script went from 31 such answers to none.

**Test.** `TestWriteIsUnavailableDuringAnApplyBacklogOfTheSystemShard`.

**Cost.** A read whose authentication meets the backlog also gets `unavailable`.
