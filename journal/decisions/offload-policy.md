# The offload policy

Too little offload saturates the gateways; too much is full fan-out again. Three policies are built (`--offload-policy`).

Each cell is `fixed` / `hysteresis` / `adaptive`, from `workloads/offload-*.yaml` with 200 hosts and seed 11. There was one run each, several at once on a
quiet 32-core machine: 60 s at commit `3a4b575`, but `shuffle` for 50 s and `incast` for 35 s at `6e7dc10`. No run had a violation. The harness marked the three
`shuffle` runs invalid; the reason was not recorded, and in earlier runs it was late senders. Rule counts include the probes' rules.

| Traffic | Gateway bytes, % | Direct rules per host | Path changes per minute | Offload p99, ms |
|---|---|---|---|---|
| `reference` | 20.8 / 20.8 / 20.8 | 1.5 / 1.5 / 1.5 | 309 / 304 / 304 | 52 / 52 / 55 |
| `flat` | 33.6 / 33.3 / 7.2 | 5.0 / 5.3 / 25.8 | 1,453 / 1,378 / 6,737 | 53 / 56 / 56 |
| `on-off` | 41.2 / 24.6 / 24.6 | 4.4 / 5.5 / 5.5 | 9,839 / 3,041 / 3,012 | 53 / 53 / 54 |
| `shuffle` | 1.3 / 1.3 / 1.3 | 9.7 / 10.5 / 10.4 | 2,940 / 2,940 / 2,940 | 66 / 67 / 65 |
| `incast` | 33.4 / 33.4 / 33.4 | 13.7 / 13.7 / 13.7 | 1,755 / 1,755 / 1,755 | 52 / 52 / 53 |
| `appliance` | 0.0 / 0.0 / 0.0 | 2.3 / 2.3 / 2.3 | 1,929 / 1,927 / 1,929 | 53 / 53 / 53 |
| `scan` | 1.5 / 1.5 / 1.5 | 1.4 / 1.5 / 1.5 | 282 / 282 / 282 | 53 / 53 / 54 |

## Choice

`adaptive` is the default. Hysteresis cuts the path changes of `on-off` to a third, for a quarter more rules. Following the load changes nothing in six
cases. In `flat` it is the only policy that kept the pool under capacity: 0 ms above it, against 400 and 300 ms. It pays with five times the rules there.

Most remaining path changes in `on-off` are not the policy's: a host confirms a path again after 3 s of silence, and each 8 s pause counts as two changes.

## What did not work

In `flat` the threshold falls further than the pool needs: 38% of flows go direct and the gateways keep only 7% of the bytes. The guess was that it halves again
before the last halving takes effect, so below 90% load it now waits for that. Rules per host were 25.6 before and 25.8 after: no gain. All flows of that
workload start at once, which probably saturates the pool and takes the quick path. The threshold doubles only after 30 s under 30% load. This is left as it is.

## Caps

With 256 rules per port, an incast of 1,400 senders left 58.8% of its bytes on the gateways. The cap is now 1,024, which leaves 33.4% with 2,200 senders.
The senders beyond the cap keep a rule that is never confirmed, and probe once a second.

## Loss and bursts

`transitions.yaml` for 100 s made 262,323 path changes, with none of 9,175,921 deliveries lost or reordered. On a loaded machine (an invalid run) it made
276,537, with none lost and 5,419 reordered. `offload-burst.yaml` offers five times the pool's capacity; under each policy the pool was above capacity for 100 ms.
About 0.5% of its packets were reordered, because direct packets overtake the gateways' queues.

On a machine so starved that 80 to 90% of packets were sent late, `incast` had 92,000 to 231,000 violations of delivery and transition under the three policies, and `flat` 582 under
`fixed`. Stalled hosts miss confirmations, so paths changed 20 times as often. Those runs are invalid, and where the packets were lost was not traced.

`fixed` served only for this comparison and was deleted. Commit `4feb2a7` has it.
