# Concurrent slow writes were admitted by their estimate

**Found by** a model while it [fixed the costs of scans](scans-escape-the-rate-limit.md). After one measured write of 20 ms, a tenant could still have 500 such writes admitted at once, which is 10 s of its shard.

**Cause.** Admission and the shard's scheduler used only the estimate from the request's size.

**Fix.** Each account keeps the ratio of its writes' real costs to their estimates, over 15 s. The ratio multiplies its pending cost, and the cost by which the shard schedules its writes.
The same 500 writes now get 0.2 s. An average excess per write was rejected, because one slow batch would then refuse the tenant's small writes.

A thread's CPU time can include a stall of its virtual machine, and one stall of 200 ms within a write would use a whole share. So a tenant with 100 recent writes is not charged one such outlier per 5 s. That was found by reading; no run showed it.

**Tests.** `estimate_test.go`.

**Cost.** One more exponential per call. A busy tenant gains one uncharged slow write per 5 s.

**What remains.** The first burst, and one that follows many cheap writes, has no measurement to correct it. Only an apply that can be interrupted would bound that. A slow start of each tenant's
writes in the log was not built: cheap writes would end it, and it would delay the backlog of every stall.
