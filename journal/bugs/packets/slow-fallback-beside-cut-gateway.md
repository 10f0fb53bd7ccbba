# A cut direct path stayed in use for seconds while one gateway could not reach its host

**Found by** a model testing the packet path: the flows lost every packet for up to 6 s instead of 0.2 s.

**Cause.** A fallback needs three consecutive answers through the gateways. Each probe and each answer took a random gateway, and these messages get no detour.

**Fix.** Probes keep the routes that were answered, and try the four pairs of gateways in turn after a loss. The probe tells the peer which of its gateways to use. Answering through the
gateway that brought the probe was rejected, because the peer may not reach that one.

**Test.** `TestCutDirectPathFallsBackSoonWhileAGatewayCannotReachOneOfItsHosts`.

**Cost.** None. A peer of a2b6ac0 still answers through a random gateway.
