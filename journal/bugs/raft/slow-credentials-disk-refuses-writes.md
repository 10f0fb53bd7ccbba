# A slow credentials disk made the leader refuse writes

**Found by** a model testing the core. With 200 ms per synchronous write on the leader's credentials disk alone, 21 to 45% of 1,500 writes per second were refused as an overload. a2b6ac0 refused none.

**Cause.** Each result waited for [its save there](../restore/old-disks-after-power-loss-reissue-version.md) if that took under 250 ms. Admission took the delay for an overload, and the leader's health did not include it.

**Fix.** [Other voters save the entries](../restore/stalled-credentials-disk-hides-rollback.md), and are asked at once if the last local save took over 50 ms. Moving the leader instead would have left the delay for
writes that enter through that controller.

**Second fix.** A controller that is alone, or whose peers run a2b6ac0, still waited for its own disk. All results share a save, so refusing writes does not shorten it. Admission now adds the shorter of the
last two saves, and at most 250 ms, to its target latency, as it does with the network's delay. With one controller and 200 ms per save, these writes of 5 s failed or took over 700 ms:

| Writes per second | Before | After |
|---|---|---|
| 1,500 | 177 of 7,500 | 0 |
| 3,000 | 3,875 of 15,000 | 2 |

**Tests.** `TestSlowCredentialsDiskIsNoOverload`, `TestSaveDelayIgnoresOneSlowSaveAndIsBounded`, `TestPeersAreAskedWithoutADelayAfterASlowSave`, `TestSlowCredentialsDiskLetsTheNextSaveAskPeersAtOnce`, `TestPeerSavesAnAcknowledgementIfTheCredentialsDiskDoesNot`.

**Cost.** While that disk is slow, a write takes one more round trip, and each other voter makes one more synchronous write per batch. In an overload, writes wait longer by the duration of a save.
