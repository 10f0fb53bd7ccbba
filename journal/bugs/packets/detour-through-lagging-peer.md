# A detour stayed on a peer that was cut from the feed

**Found by** a model testing the packet path. After one write, 18 to 44% of the packets were lost without a counter, although a third gateway was healthy.

**Cause.** The peer still answered the detour's probes, which need no version. It passed the packets back for lack of theirs, and the first gateway finally sent them into its cut.

**Fix.** Detours use only the peers that the controllers call serving, unless there is none.

**Test.** `TestDetourLeavesAPeerThatLags`.

**Cost.** None.
