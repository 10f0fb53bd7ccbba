# An agent with a stalled disk missed certificate revocations

**Found by** a model testing the core, in the code.

**Cause.** One loop adopts the policy, saves it and renews the certificate. While a save or a renewal blocked, an agent adopted no later policy. Servers also adopt it from their feed.

**Fix.** While that loop is over 2 s late, a second goroutine adopts the policy without saving it.

**Test.** `TestBlockedRenewerStillAdoptsARevocation` blocks the renewal. **Cost.** One goroutine per process.
