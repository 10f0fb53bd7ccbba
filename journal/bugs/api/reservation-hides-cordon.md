# A write with a new public address bound a port to a deleted host

An independent tester booted VMs with a new public address while an operator cordoned and deleted their host. Some writes were saved after the deletion.

A write's `registry_index` tells frontends and gateways what to apply first, and tells host barriers when the hosts were resolved. The reservation raised it for the first
purpose, so a cordon between the resolution and the reservation no longer failed the write.

The controller now resolves the hosts again after the reservation, so the one index is true for both purposes. A second index would have needed a new log field, and so finalization.
The test is `TestCordonBeforeTheReservationRefusesTheWrite`. The cost is one more lookup for each host of such a write.
