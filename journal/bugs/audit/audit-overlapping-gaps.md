# Overlapping audit gaps were reported as a loss

[The audit store's design](../../decisions/audit-store.md) left this open. A store merged its gaps into one, and forgot that it had the records between them. If the other
stores lacked those, all reported a loss.

A gap now lists up to 100 ranges inside it that the store has, and a copy that reaches one continues after it.
The test is `TestEntriesBetweenTwoGapsAreNotReportedAsLost`. The fix has no measurable cost.
