# Checks that could not see a bug

A model's [independent check](third-independent-check.md) listed what the checker and `fathom-bench` miss, and the tests that had become looser.

| Gap | Result |
|---|---|
| Waits that ignore a departed port's host | Fixed. The checker saw only reports, which a host without a port no longer makes. Simulators now record each port's removal. The test is `TestWaitMustNameHostThatStillRunsADepartedPort`. |
| Restores | Fixed. A history declares a restore, which the checker treats as one more write that returns each tenant to the backup's version, and it renumbers the later versions. If writes overlap the backup, a read must show that version, or the tenant is exempt afterwards. An undeclared jump is still a violation. The test is `TestCheckerModelsARestore`, and four end-to-end tests now have every verdict across their restore. |
| `source_ignores_direct_permissions` | Caught by the new workload `late-updates`: 90 violations (seed 213517244), against none without the mutation (318268115). |
| `tick_overtakes_update` | More loss at a frontend did not show it (138151656, 468435756), because gateways and the other host hide its effect on packets. The checker now compares each port's removal with its host's reports: 22 violations in `late-updates`, against none without the mutation (both seed 1). The test is `TestHostMustRemoveAPortBeforeItReportsTheDeparture`. |
| `gateway_does_not_pass_to_peer` | No fault could show it. A gateway that reaches its peers gets their feed within a second (473098383, 470793814), and one that does not cannot pass packets either. A fault can now be `tcp_only`: 901 lost packets in `gateway-long-feed-delay`, against none without the mutation (both seed 1). |

`TestRemovedCheckIsCaught` catches all three in the simulation. The runs with other seeds than 1 shared four cores with a soak, and five of the seven were invalid, so only violations count.

## Looser tests

No assertion was restored, because each promise has a test at its documented bound.

| Test | Finding |
|---|---|
| Admission | Its floor of 500 writes/s is the documented one. |
| Leaders | No document promises that they spread. The 5 s without leaders for a returned controller has been removed; `TestLeadersStayWhenTheirPredecessorReturns` covers what replaced it. |
| Lagging and slow gateways | The assertions follow changed thresholds. Those about capacity and about leaving a slow gateway are unchanged. |
| Underlay faults | `TestUnderlayFaultsOfALargeFleetAreKnownWithinTenSeconds` asserts the promised 10 s. |
| `TestLargestCommandsReplicate` | It guards a size. With the default election timeout it would also depend on the machine's speed. |
