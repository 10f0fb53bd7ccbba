# With 3 s per fsync, a failover took 33 to 50 s

**Found by** a model testing the [previous fix](slow-disk-prevents-election.md). In one process, four combinations of members and slow disks took 24 to 34 s to their first commit.

**Cause.** A voter postponed its own campaign by the vote's delay as it was known beforehand, which for an idle disk is 0. Its pre-vote was answered together with the
votes, and deposed the winner. The clocks had slowed by then, so the next campaign came over 10 s later.

**Fix.** The postponement follows the running fsync. That alone failed if only some disks were slow: a fast candidate timed out, and the estimate fell to 0 before the vote had arrived.
So the library's clock also stops until a term's votes can have arrived, and the estimate falls gradually. Three combinations now commit after 6 s. In the fourth, a second election ends after 9 s,
probably because the slow winner hands over.

**Test.** `TestVoterDoesNotCampaignWhileItsVoteIsBeingSaved`.

**Cost.** A split vote is repeated one vote's delay later.
