# A crowded host's ports could not be listed from another controller

**Found** by a model testing the core, as a lead; the test confirms it. `ListHostPorts` and `GetHost` failed on a controller without the shard if that shard's
ports on the host took over 8 MiB. `GetHost` also left the age of a remote replica out of `staleness_ms`.

**Cause.** One answer between controllers held all the ports, and did not state its age.

**Fix.** The ports come in pages of 2,500 by ID, and each answer states its replica's staleness. A controller of the previous release still sends one page.

**Tests.** `TestHostWhosePortsAreInARemoteShard`. The staleness has no test of its own.

**Cost.** A round trip for each further page.
