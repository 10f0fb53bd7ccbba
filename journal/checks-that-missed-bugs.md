# Checks that could not see a bug

A model's [independent check](third-independent-check.md) listed what the checker and `fathom-bench` miss, and the tests that had become looser.

| Gap | Result |
|---|---|
| Waits that ignore a departed port's host | Fixed. The checker saw only reports, which a host without a port no longer makes. Simulators now record each port's removal. The test is `TestWaitMustNameHostThatStillRunsADepartedPort`. |
| Restores | Partly fixed. Tests with a restore skipped the checker; it now judges their first epoch, and isolation throughout. It still has no model of discarded versions, because it indexes a tenant's history by consecutive versions. |
| `source_ignores_direct_permissions` | Caught by the new workload `late-updates`: 90 violations (seed 213517244), against none without the mutation (318268115). |
| `tick_overtakes_update` | **Still missed**, with 10% and 30% loss at a frontend (138151656, 468435756). |
| `gateway_does_not_pass_to_peer` | **Still missed**, with one of three gateways 2 s behind, and with two 0.9 s behind (473098383, 470793814). |

`TestRemovedCheckIsCaught` catches all three in the simulation. The runs shared four cores with a soak, and five of the seven were invalid, so only violations count.

## Looser tests

No assertion was restored, because each promise has a test at its documented bound.

| Test | Finding |
|---|---|
| Admission | Its floor of 500 writes/s is the documented one. |
| Leaders | No document promises that they spread. The 5 s without leaders for a returned controller has been removed; `TestLeadersStayWhenTheirPredecessorReturns` covers what replaced it. |
| Lagging and slow gateways | The assertions follow changed thresholds. Those about capacity and about leaving a slow gateway are unchanged. |
| Underlay faults | `TestUnderlayFaultsOfALargeFleetAreKnownWithinTenSeconds` asserts the promised 10 s. |
| `TestLargestCommandsReplicate` | It guards a size. With the default election timeout it would also depend on the machine's speed. |
