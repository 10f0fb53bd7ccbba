# Three diverged controllers could stop all others

**Found by** a model reviewing the code.

**Cause.** A controller exits if most replicas of a shard differ from its own. It took three for a majority, although every controller has a replica of shard 0. It also counted
former replicas of a tenant shard.

**Fix.** The majority is that of all members for shard 0, and of the current voters otherwise.

**Test.** `TestOnlyAMajorityOfItsReplicasStopsAShard`.

**Cost.** None.
