# 255.255.255.255 was accepted as an underlay address

Found by a model reviewing the code. No packet can reach such a host.

**Cause.** The check covered only multicast and unspecified addresses.

**Fix.** It is refused before the proposal, so existing logs replay unchanged.

**Test.** `TestRefusals/BroadcastUnderlayAddress`.

**Cost.** None.
