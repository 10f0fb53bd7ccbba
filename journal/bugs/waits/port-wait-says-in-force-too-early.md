# A port's wait said `in_force` while another host still delivered its packets

**Found** by independent testers, in four scripts, and by a review. After `in_force`, packets still reached the port's VM on its former host, a deleted port on a host
without other ports, or the former holder of its public address. A rename during the wait ended it. A former next hop was never considered.

**Cause.** The wait searched for former owners case by case: only private addresses, only of other ports, only with `wait_for_unreachable_hosts`, and only while a host with
a current port lagged. It looked the ports up by name a second time. Three twins:

- Beyond 1,048,576 unpruned releases, the catalog dropped new ones. They now merge into one release of everything per tenant.
- A release was pruned by a claim's position, without its exceptions.
- A claim's first exception for a tenant counted, not its lowest.

**Fix.** [One rule](../../decisions/port-wait-rule.md).

**Tests.** `TestPortWaitNeedsEveryHostThatMayDeliverItsPackets`, `TestWaitOfCreationCoversFormerOwnersOfItsAddresses`, `TestReleasesBeyondTheLimitStayPending`,
`TestSnapshotOfRelease5ReleasesEverything`, `TestClaimsOfOtherEpochsAndExceptionsConfirmNothing`, `TestPortWaitHistories` with five mutants, and `spec/port_wait.pml`.
Three assertions had required the bug, and now require the opposite: two in the second test, and one in `TestUnconfirmedFenceIsPendingAfterARestore`.
`TestReleasedLogsReplayToTheSameBytes` no longer hashes the releases; release 5's code computed its new digests.

**Cost.** A release takes 80 bytes instead of 72, and every update of a port makes some. A port's wait now fails behind a host that blocks the default wait, if that host is concerned or
the rule cannot tell. A CNI `ADD` takes 250 ms in that case, and fails with the plugin of release 5. Snapshots have four new fields, which release 5 skips.
