# The metric of tracked hosts lagged behind a baseline

**Found** by a model: `TestHostsThatReachOnlyRemovedServersDeliverNoDeniedPacket/running` failed in 8 of 48 runs, six at a time, with a wait that never ended.

**Cause.** `fathom_controller_tracked_hosts` counted by a server list that was up to 250 ms old. Right after a removal it still showed every host as tracked, so the test cut the hosts off before they had acknowledged
the baseline. The wait then rightly needed their reports.

**Fix.** The metric first takes the controller's current list, as a wait does.

**Test.** That test is unchanged, and passed in 24 of 24 runs. With the list's periodic refresh slowed to 3 s, it failed in 2 of 6 runs before and in none of 6 after.

**Cost.** A scrape right after a baseline can do the table's pass, which takes 0.23 s for 500,000 hosts.
