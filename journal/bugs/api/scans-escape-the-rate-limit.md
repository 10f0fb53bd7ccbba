# One tenant stalled its shard with writes that were charged as small ones

An independent tester showed five cases within the quotas. An operation was charged at most 0.2 ms, because its wall time includes preemption, so any scan escaped the limit.

| Case | Fix | Before | After |
|---|---|---:|---:|
| 500 ports of a full NAT with 16,128 blocks are replaced. | One pass over the sorted blocks replaces a binary search for each. | 2.3 s | 0.1 s |
| A load balancer gets another backend tag, among 100,000 ports. | The first such write builds lists of each tag's ports. They are only hints, checked against the tag's count, so they need no rollback. | 17 ms | No scan |
| 1,000 load balancers that share an address are updated (`BenchmarkUpdateOfBalancersThatShareAnAddress`). | Their sorted port ranges are merged, and no list is copied. | 1.4 s | 0.09 s |
| Each of 3,840 changed backends repeats 64 load balancers for its host. | The write is charged those bytes. The other tenant's median boot: | 0.7 s | 0.07 s |
| The pause between releases of addresses was 100 times the last pass, with its wait for a busy shard. | It counts CPU time. | 4 min | 2 s |

A write or dry run that exceeds 0.2 ms per operation is now charged its thread's CPU time, five times, also on a replica that it has made lag. The dry runs that precede a reservation are charged too.
A binary search for the first free block was rejected: it needs blocks of one size, which a duplicate of a lost address breaks, and replicas of release 5 must select the same block.

The tests are `TestWriteTimeOfAFullNAT`, `TestWriteTimeOfANewBackendTag`, `TestNewBackendTagFindsItsPortsWhateverTheHints`, `TestWorkIncludesAScanAndTheBalancersOfEachBackend`,
`TestSlowOperationGetsAFifthOfTheShard` and `TestWaitIsNotCounted`.

Each log entry costs one more system call: `BenchmarkApplyMixedWrites`, with one write per entry, went from 13.4, 14.5 and 17.4 µs to 16.8, 16.7 and 18.7. A batch of boots did not change measurably.
The hints take up to 8 kB for each tag of a tenant that has over 1,024 ports and gets a new backend tag.

What remains: a write is admitted by its estimate, so slow writes that arrive together are charged only afterwards. And one update of load balancers at their limits still
delays a host's other ports by 0.7 s, since only a new session message could stop repeating them.
