# Three lossy controllers delay changes

**Found by** a model's [independent check](independent-check.md). **Open.** While three of five controllers lose 30% of their packets, the latency promises are missed. No answer is wrong.

**Likely cause.** Every quorum includes a lossy member. TCP repeats a segment after at least 200 ms and doubles that, so three losses in a row, 2.7% of all cases, take 1.4 s on one hop.

**Tried.** A minimum retransmission timeout and delayed acknowledgements of 20 ms, with linear timeouts for thin streams, on all connections between daemons.
One invalid run each on four busy cores, with 20 s of loss:

| | Boot p50, ms | Boots that timed out, of 3,000 | Failed writes |
|---|---:|---:|---:|
| Unchanged | 975 | 519 | 406 |
| With those options | 358 | 96 | 5 |

That still misses the promises, and was not kept: older kernels lack the options, their effect on a loaded fleet is unmeasured, and the sockets of API clients are not Fathom's to set.

**Test.** `test/knownissues/lossy-controllers-delay-boots`, expected to fail.
