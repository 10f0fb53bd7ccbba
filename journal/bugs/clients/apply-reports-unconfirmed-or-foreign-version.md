# `apply` without a difference reported an unrecorded write, or another writer's version

A check of restores noted that `apply` without `--request-id` succeeded on a write that no controller had recorded, and whose loss would go unnoticed. Only a retry with an ID sent
the refused write that confirms the log before it. Every `apply` without a difference now does, at the cost of one log entry and one write of the tenant's rate.

An independent tester found that such a retry printed the tenant's latest version beside its own request ID. It read the audit log only after an error, and now also without a difference.

`TestRetriedApplyDoesNotReportAnUnrecordedWriteAsSaved` shows both.
