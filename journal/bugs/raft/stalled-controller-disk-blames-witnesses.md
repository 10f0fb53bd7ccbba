# A controller with a stalled disk blamed the witnesses

**Found by** a model testing [the fix for full disks of witnesses](witness-with-full-disk-blocks-removal.md), which had caused it. `status` advised `cluster confirm`.

**Cause.** The controller saved its own record in the loop that polls the witnesses. The last poll then aged, and every witness counted as lost.

**Fix.** The save runs beside the loop, and a witness is judged at the time of its poll.

**Test.** `TestOutdatedViewLosesNoWitness`.

**Cost.** None.
