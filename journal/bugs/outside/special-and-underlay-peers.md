# Tenants reached special ranges and the underlay through an uplink

Found by an independent tester and by a review. A guest reached 198.18.0.1, 192.0.0.8, and the NAT64 and 6to4 forms of 10.0.0.1. It also reached a host or a controller's API that had a global address, or one within a private destination.

**Cause.** A pool refused only private space and three reserved ranges, and knew nothing of the cluster's own addresses.

**Fix.** One table classifies addresses by IANA's special-purpose registries. IPv6 outside 2000::/3 is special unless it is private, which covers later assignments too. The registry counts its hosts by IP. The servers' IPs come from the server list and the membership, which now has the controllers' API and peer addresses too. An uplink opens only with a controller's membership. Gateways and `trace` share the check, in both directions.

Tests and labs use the documentation ranges as their outside. Those are allowed only for a pool that is not global itself, so no flag can be left on in production.

A way to allow a special range through `--private-destination` was rejected: an existing `0.0.0.0/0` would allow them all, and an embedded address would need the same check again.

**Tests.** `TestPoolAllowsOnlyOrdinaryPeers`, `TestHostIsNoOutsidePeer`, `TestServerIsNoOutsidePeer` and `TestTenantsReachNeitherSpecialAddressesNorTheCluster`.

**Cost.** The check takes 102 ns instead of 81 with 200,000 hosts (`BenchmarkCheckOutsidePeer`, best of three on a busy machine). A scan of all ranges took 198 ns, so the table is indexed by the first octet. Each replica has about 5 MB more for 200,000 hosts. A guest cannot use NAT64's well-known prefix, or call the API at a controller's own address.
