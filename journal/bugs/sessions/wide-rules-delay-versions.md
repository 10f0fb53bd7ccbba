# A tenant with wide rules got its versions 30 s late

**Found** by [an independent check](../../measurements/independent-check.md), in `heavy-untagged-rules.yaml` with the faults of `faults.yaml`: 2,000 rules of 64 port ranges, 200
changes/s and 400 heavy flows. Such a tenant spends its whole budget on resolutions. Direct rules that delay a version by 1.2 s should then be withdrawn.

| Cause | Fix | Test |
|---|---|---|
| Rules that a host brought from another frontend were never overdue. | They are, if they delay a version and have waited for their tenant's budget. | `TestExpensiveRulesDelayNoVersionAfterTheirHostReconnects` |
| One change was scanned per turn, and queued behind the resolutions that the previous one had caused. A backlog of 256 scans held the versions, while each rule's age counted only from its scan. | A turn scans until its time is over, and the age counts from the change. | `TestContinualChangesToWideRulesDelayNoVersion` |
| Urgent resolutions starved the tasks that would have withdrawn overdue rules. | A throttled tenant's overdue tasks run first. | `TestOverdueTasksOfAThrottledTenantPrecedeItsUrgentResolutions` |

The first row was the first guess, and left most of the delay. A log of the tenant's queue then showed the others, which were not measured separately.

The heavy tenant's versions, with three controllers, frontends and gateways on four cores, for 60 s. The runs are invalid, because about 2% of packets were late.

| Build | Seed | p99, ms | Maximum, ms |
|---|---|---:|---:|
| Before | 712261769 | 9,657 | 22,817 |
| The first fix | 712261769 | 3,957 | 13,294 |
| All three | 712261769 | 865 | 3,628 |
| All three | 364397587 | 746 | 2,574 |

**Cost.** More of such a tenant's flows use the gateways. Nothing is withdrawn while the gateways are busy, so its versions can still be late then.
