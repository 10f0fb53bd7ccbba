# A guest's routing rule delayed other tenants' attachments

**Found by** a model testing the limits. Three containers with an `ip rule` before the local table delayed another tenant's boot by 30 s.

**Cause.** The agent polled a route lookup, which follows the guest's rules, for 10 s per address. It held the mutex of all attachments meanwhile.

**Fix.** The agent reads the local route from the table, and only for IPv6. A guest also controls the size of its tables, so each attachment is now configured by its own goroutine, outside that mutex. Requests are serialized per port.

**Test.** `TestRoutingRulesOfAGuestDoNotDelayItsConfiguration`.

**Cost.** A dump of the guest's routes for each configuration.
