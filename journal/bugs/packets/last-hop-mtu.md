# A gateway kept using a last hop that dropped long packets

**Found by** a model testing the fixes of detours. One gateway's path to a host dropped datagrams above 1,400 bytes, and its full-size flows lost over 80%.

**Cause.** During a detour the gateway checked its own hop with an empty message, and any answer of the host ended the detour.

**Fix.** That check is as long as the shortest one that timed out, and the answer to a shorter one no longer ends the detour. A long packet is checked even if a short one just was.

**Test.** `TestLongPacketsLeaveALastHopWithASmallMTU`.

**Cost.** One padded datagram per subpath and 100 ms during a detour.

**Incomplete.** A second tester found that a peer with the same fault was chosen; its probe is now padded too. [Three more cases](short-checks-hide-small-mtu.md) followed.
