# Stale or dead uplinks got packets beside a current one

Found by an independent tester and by a review.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Half of the peers lost every fragmented datagram for a new address, while a withdrawn uplink was cut off. A quarter of the flows between two tenants were lost. | Fragments and outbound packets went to any uplink that answered. Neither has a version that shows its receiver that it is behind. | One selection omits the stale uplinks if one is current, and an uplink applies it to itself too. A draining uplink also used to count itself as a fragment's owner, although its peers did not. | `TestOutboundPacketsPreferACurrentUplink`, `TestStaleOrDrainingUplinkOwnsNoFragment` |
| An uplink that was cut off with its hosts kept its share of the inbound packets. | It sees the same as the last surviving uplink. | Its routes get a higher metric, which BIRD exports as the MED. | `TestRouterAvoidsAnUplinkThatIsCutOffWithItsHosts` |
| After a flap of `fathom0`, the routes stayed missing, and `status` was clean. | The device trusted its record of what it had added. A deleted routing rule stayed missing too. | Each second it adds whatever is missing. `status` names an uplink for which that fails, or that has no default route. | `TestUplinkRestoresItsRoutesAndRules` |
| A replayed answer kept a dead uplink in use. | Probes had no token. | Each peer's tokens count up from a random value, and each is accepted once. They are in the version field, which hosts of release 5 relay. | `TestReplayedAnswerKeepsNoUplinkInUse` |
| An uplink with a slow clock dropped a new address's first packets. | A held packet had to follow the reservation by two machines' clocks. | A quarantine that outlasts the hold makes that test needless. | `TestSlowClockDropsNoPacketOfANewAddressInAPoolWithAQuarantine` |

**Cost.** A stale uplink's outbound packets take one more hop. The repair makes about 10 netlink calls per second, and 3 more per pool. The MED needs a new line in BIRD's configuration. An answer without a token, as release 5 sends it, still counts, and can be replayed until the packet key is rotated.

**Not built.** After a recovery, a pool still carries no packets until it is confirmed. An uplink that stayed open could resume the addresses in its record. But an unknown uplink may serve a history that it never saw, and only the operator can exclude that.
