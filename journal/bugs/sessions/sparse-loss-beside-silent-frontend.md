# Sparse flows lost packets when a gateway failed together with frontends

**Found** by a model running `silent-zone.yaml --seed 15927854`: 2, 7 and 1 packets were lost without an exemption, where c72763b lost none.

**Cause.** A build of a2b6ac0 that logged each host's moves lost three packets:

| Sent after the fault, s | Its source host left a silent frontend at, s |
|---:|---:|
| 1.54 | 2.20 |
| 1.72 | 2.23 |
| 1.74 | 2.18 |

A sparse flow relies on its frontend to announce a dead gateway, and these hosts had none. Their own check was spread over 3 s, and their packets asked for no
confirmation, because the last tick still counted as current. The probe budget and the later report of a dead gateway had been suspected. Both are unchanged.

**Fix.** [Such hosts now move within a second](host-without-standby-leaves-late.md). And from the moment that a frontend is silent, every sparse packet asks for
confirmation, and the host keeps up to four per gateway until the answer. If the gateway goes out of use first, it sends them through another, at the price of
one probe each. The two changes were not measured apart.

Sending each such packet through both gateways was rejected, because it would duplicate packets whenever a frontend is late.

**Test.** `TestSparseFlowsLoseNothingWhenAGatewayFailsWithTheFrontend`.

**Cost.** A packet can arrive twice if its gateway was only slow. Runs had 0 to 4 duplicates in all.
