# A test read `key status` before the gateways had dialed again

**Found** by CI, once in two runs of the package. `TestUpgradeOfTheLastControllerRaisesAnUnfinalizedCluster` expected no pending gateway, and got "(no gateway is connected)".

**Cause.** The answer was true. The test had just restarted two controllers, which are ready before the running gateway has dialed them again. It compares the whole output with a recording, links included.

**Fix.** The setup waits until every controller has its gateways, and fails if one never does. The comparison is unchanged.
