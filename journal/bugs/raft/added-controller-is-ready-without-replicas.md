# An added controller was ready without replicas

**Found by** a model testing the operator's tools. One of three controllers was replaced, and another stopped as soon as the new one was ready. Writes then failed.

**Cause.** Readiness covered only the replicas that were already placed.

**Fix.** A controller is not ready, and `status` says that it is copying, while a shard that it does not vote in has fewer than five voters.

**Test.** `TestOperatorReplacesWitnessesThatCannotWrite` holds up such a move, and checks this.

**Cost.** An added controller of a small cluster is ready some seconds later.
