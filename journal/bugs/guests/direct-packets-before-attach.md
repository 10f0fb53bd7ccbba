# An offloaded flow lost packets until its guest was attached

**Found by** a model testing the packet path. After a move, the new host held the packets of light flows for the guest, and dropped direct ones.

**Cause.** Only the gateway path had the hold.

**Fix.** Both paths use one condition.

**Test.** `TestDirectPacketsAreHeldForAGuestThatIsAboutToAttach`.

**Cost.** A heavy flow can fill its tenant's share of the hold queue.
