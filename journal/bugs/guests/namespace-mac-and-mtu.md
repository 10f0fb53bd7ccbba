# A namespace kept an outdated MAC and MTU

**Found by** a model testing the packet path (the MAC), and a model trying public bug reports (the MTU). `port update --mac` never reached the guest. A namespace attached before its move kept a random MAC and MTU 1,340, and lost larger datagrams silently.

**Cause.** Both were set only when the veth pair was created.

**Fix.** They are part of every configuration, also with `--no-configure`. The MTU is raised only from its initial value, so one that the guest chose stays. The agent writes no packet during a change of the MAC, and does not learn the old one from queued frames. Without that, a model testing the fix lost packets in 17 of 72 migrations (`TestPacketsFollowAReplacedMAC`).

**Test.** `TestNamespaceGetsTheMACAndMTUOfItsPort`.

**The first fix** applied everything at each start. A model testing it showed that this undid a guest's own MAC and deletions, which cuts off a VM that is bridged to the interface. The device's alias now has hashes of what was applied (`TestRestartKeepsTheGuestsOwnSettings`).

A model reviewing that found two more faults. A device of a2b6ac0 kept MTU 1,340 (`TestUpgradeRaisesTheMTUOfAMigratedNamespace`). Its MAC stays, because it may be the guest's own and the agent
learns any. And deliveries blocked on a mutex during the netlink call; they now wait in the queue for unknown MACs (`TestDeliveryDoesNotBlockDuringAChangeOfTheMAC`).

**Cost.** 36 bytes of the alias. Without room for them, or for a device of an earlier release, the first port after a start counts as applied.
