# A flow through a forwarding port had two openers

**Found by** a model testing the packet path. After the server's agent had lost its disk, about half of 40 UDP flows from an outside address outlived their allow rule. A late handoff did the same to 3.

**Cause.** The server sent first, and so took itself for the opener. The opener's next packet corrects that, but not a router's, which may be a reply that returns by another path.

**Fix.** A forwarding port that has opened a flow and had an answer puts its own ID in the header's opener field. It has seen both directions, so its packet counts as any other opener's.
Earlier releases ignore the field in such a packet.

**Test.** `TestForwardedOpenerStaysAfterItsPeerLostTheEntry`.

**Cost.** None was found. Both agents need the fix.
