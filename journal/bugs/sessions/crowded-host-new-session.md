# A crowded host's new session delayed its other tenants

**Found by** a model reviewing the code. After a frontend's failure, another tenant's boot on a host with 100,000 ports took over a second.

**Cause.** A new session and a frontend's snapshot repeated all of a host's ports in one update, and later changes waited behind it.

**Fix.** The frontend leaves out what the host holds. From 4,096 ports on, Hello has digests of the ports in 4,096 buckets, and a replace names the buckets that
stay. Within a session the frontend knows each port's digest. Each digest has a part without the subnets' settings. If only those differ for over 8,192 ports of a
tenant, they follow in several updates, as after a subnet's change. So a failover during such a change causes no large update either.

Comparing versions was rejected: a port has no version of its last change, and versions do not compare across a restore. Splitting the replace was too, because
every update claims that all bindings are exact.

With 100,000 ports of 8 addresses, another tenant's boot right after a kill of the frontend was in force after 1.53, 1.07 and 0.95 s before, and 0.77, 0.46 and 0.42 s
after. Without a kill it takes 0.1 to 0.2 s. The frontend still encodes every port to compare it.

**Tests.** `TestCrowdedHostGetsNoLargeUpdateInANewSessionOrAfterASnapshot`, `TestReplaceKeepsThePortsOfKeptBuckets`, `TestPortDigestCoversEveryField`. The
simulation's random and churn histories also passed once with the limit at 1 port and 4 buckets.

**Cost.** 16 bytes and one hash per port, on frontends and hosts, and 64 KiB in a crowded host's Hello. A host with an empty disk, one whose ports nearly all changed
while it was away, and an agent of a2b6ac0 still get one large update.
