# A host on a rolled-back disk enforces less than it had reported

**Known** as a documented limit. **Open.** A host reports a version, restarts from an older copy of its disk, and reaches no frontend. It then accepts a
gateway's decision at the older version.

A restarted host has no direct rules, and hosts report only versions that the current gateways have. So a wrong delivery also needs a gateway that lags or is
cut from the feed, and a source host that is behind.

**Why it cannot be fixed.** Take two histories. In one the host stops at version 10, and restarts. In the other it goes on to report 11, and then restarts from
a copy of that same disk. In both it then reaches only a gateway and hosts that stopped at 10. Its disk and all that it receives are equal, so it acts alike.
The first history requires it to forward at 10, because a host keeps forwarding without a controller after its restart. The second forbids that. Only a counter
that no disk image includes could tell them apart, and Fathom requires no such hardware.

A second model checked this argument. It needs the source host to be behind too, as the histories assume, because a gateway holds a packet of a later version.

Forwarding nothing until a frontend has answered would end it, but would stop every VM whose agent restarts during an outage of the control plane.

**Test.** `TestHostOnAnOldDiskEnforcesItsLastReport` is expected to fail.
