# The checker assumed the source address of a reply

**Found by** a run of `load-balancers-faults.yaml` with 21 violations of enforcement that nobody could explain, and by a review of the checker.

**Cause.** The history had no source address of a delivered packet. A reply that left a removed backend with the port's own address was taken for one from the load balancer's address.
A reply that a guest would discard for its address also counted as delivered.

**Fix.** Simulators record each reply's source. One from another address than its request was sent to is judged by that address, and also counts as lost.

**Test.** `TestReplyFromAnotherAddressIsLostAndJudgedByThatAddress`. The workload passed with that run's seed, 192931164.

**Cost.** A new kind of block in histories, and 16 bytes for each delivery in the checker's memory. The blocks of release 5 are still read.
