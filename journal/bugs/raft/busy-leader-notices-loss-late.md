# A busy leader noticed its packet loss late

**Found** by a model that logged TCP's counters in `small-fleet-lossy-controllers.yaml`. A leader that lost 30% of its packets handed over after 0.6 to 3.4 s, or never, and the shards then changed their leader up to four times.

**Causes.**

1. The share of lost segments included about 420 clean ones from the second before, while the lossy connection sent only 50 a second.
2. A connection in a retransmission timeout counted as clean, because the UDP copies kept its echoes recent.
3. The successor judged by a view that was one poll old, and returned the shards to the lossy controller.

**Fix.** Earlier polls weigh at most 64 segments. A connection that needs copies is not clean. A shard moves for balance only if the recipient's latest report agrees with the view.

**Result.** In both runs with a lossy leader, it handed over once, after 0.6 and 0.8 s. The in-force p99 was 1,209 and 1,470 ms, against 1,403 to 1,660 in four runs before. The calls that reach a lossy controller still wait for TCP.

**Tests.** `TestBusyConnectionIsLossyAsSoonAsAnIdleOne`, `TestConnectionThatTimesOutIsNoEvidenceOfAHealthyNetwork` and `TestShardDoesNotReturnToAMemberThatHasJustHandedItOver`.

**Cost.** A burst that drops about seven segments to each peer now moves a leader's shards.
