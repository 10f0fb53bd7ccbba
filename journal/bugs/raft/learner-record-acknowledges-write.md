# A learner's record acknowledged a write

An independent tester made the credentials directories of shard 0's five voters read-only, and enrolled a host through a sixth controller. The write was
acknowledged, although only that learner had recorded it. A shard can restart without its learners, so a rollback of the voters' disks would have gone unnoticed.

The local save counted for every shard. Peers were checked, but against the placement, which during a move also lists a replica that is not promoted yet.
Each committed entry now carries the voters of its configuration, and one function counts the local save and those of peers against them.

The test is `TestRecordOfALearnerDoesNotAcknowledgeAWrite`. A change of shard 0 through a learner now takes one more round trip and save, and so do the results that share its save.
Clusters of up to five controllers have no learners except during a move.
