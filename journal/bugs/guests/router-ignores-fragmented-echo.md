# The virtual router ignored a fragmented echo request

**Found by** a model testing the packet path. A ping above the MTU reached other guests, but not the router.

**Cause.** The router forwarded every fragment, and a gateway found no destination.

**Fix.** It answers each fragment with the same fragment of the reply, which needs no reassembly and no state.

**Test.** `TestRouterAnswersAFragmentedEchoRequest`.

**Cost.** The later fragments of another ICMP message to the router return to their sender, which discards them.
