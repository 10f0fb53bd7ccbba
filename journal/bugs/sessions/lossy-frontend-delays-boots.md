# A lossy frontend delays a few boots by over a second

**Found by** a model running fresh seeds. **Open.** One valid run of `faults.yaml --scale 0.02 --duration 120s --seed 169038411` on an idle machine had a worst 10 s p99 of
1,637 ms for small tenants' boots. That run was not traced. Two valid repeats had 850 and 497 ms. Their slow windows all had a frontend's fault, most of them a loss of 20%, and fast
writes. A window has few samples, so two slow boots decide it. No answer is wrong.

**Likely cause.** A new port reaches its host only over the session's TCP connection, which repeats a lost segment after 200 ms or more. Most hosts whose update is stuck move
within about 0.5 s. One without a standby connection, or that has just had a probe answered, may wait for the heartbeat's timeout of 1.75 s. Single boots were not traced.

Runs with 200 hosts on four cores, in which one of two frontends lost 30% of its packets:

| Packets lost to and from | Runs | Boots | p99, ms | Maximum, ms |
|---|---|---:|---|---|
| The controllers | One, invalid | 500 | 230 | 482 |
| The hosts | One, invalid | 500 | 596 | 1,738 |
| The hosts, in a lighter workload | Three, valid | 2,400 each | 491, 500, 510 | 609, 695, 1,446 |

**Tried.** `TCP_THIN_LINEAR_TIMEOUTS` on the frontend's sessions, so that the timeout does not double. With one frontend that lost 20%, three alternating pairs of valid runs had 3, 3 and 11
of 1,400 boots over a second after their writes without it, and 4, 7 and 5 with it. It was not kept.

Not tried: sending ports as repeated datagrams, which is a new protocol, and moving a lossy frontend's hosts, which was
[removed](../../decisions/frontend-failover.md) because it moved healthy ones too.

**Test.** `test/knownissues/lossy-frontend-delays-boots`, expected to fail. Both frontends are lossy there, so that 500 boots can show it. It failed two runs of three, and its control passed.
