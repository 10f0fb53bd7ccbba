# A recovery revived a fenced and deleted host

A model testing the operator's tools prepared a survivor that had missed the host's enrollment. The epoch started from another survivor's log, which had the host but not its
deletion. Deletions were found by comparison with the prepared survivor alone.

The [ledger](restore-invents-revocations.md) fixed it at no further cost: the payload has every revocation, whatever state it is applied to.
The test is `TestRecoveryFencesAHostThatOnlyAnotherSurvivorHas`.
