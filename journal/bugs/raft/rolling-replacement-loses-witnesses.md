# Replacing the gateways and frontends in turn lost the witnesses

**Found by** a model testing the operator's tools. It replaced one server every 4 s, as documented. Four of five witnesses ended up revoked, and the restarted controllers refused writes until `cluster confirm`.

**Cause.** No witness was changed while any had been missing for under 5 s, because that one might be restarting. One always had.

**Fix.** A revoked witness is lost at once, and a lost one is replaced whatever the others do.

**Test.** `TestWitnessIsReplacedDuringARollingReplacement`.

**Cost.** None.
