# A new VM got its subnet's former broadcast address

Found by a model trying public bug reports. After a /29 grew, guests with the old netmask could not reach the VM at 10.0.0.7.

**Cause.** Allocation knew only the current prefix.

**Fix.** When an IPv4 subnet with ports grows, the tenant's settings record its broadcast address, and allocation skips it. A port may still request it. This needs feature version 4; earlier growth was not recorded.

**Test.** `TestFormerBroadcastAddressIsNotAllocated`, and `TestReplicasAgree` for rollbacks and snapshots.

**Alternatives and mistakes.** Skipping every address that could have been a broadcast address needs no state, but changes every tenant's allocations.

**Later finds.** A model testing this fix showed that `apply` clears a port's addresses before a growth, so the subnet looked empty. Such ports now count (`TestGrowthReservesTheBroadcastAddressWhileAddressesAreCleared`).

**Before finalization** no reservation is possible (`TestGrowthBeforeFinalizationReservesTheBroadcastAddress`, expected to fail). Each replica allocates when it applies a creation, and any may run a2b6ac0, which takes the lowest address that no port has. A replica that skipped it would diverge, and a controller of a2b6ac0 proposes creations unchanged. That leaves a placeholder port, which nobody asked for and which would block the subnet's deletion, or refusing every growth during an upgrade. Both are worse than one address that is unreachable until the older guests take the new netmask.

**Cost.** One address for each growth, and a field in snapshots.
