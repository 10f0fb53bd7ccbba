# AF_XDP lost packets on an interface with fewer transmit than receive queues

**Found by** a model testing the packet path. With 4 receive queues and 1 transmit queue, ready gateways lost up to 440 of 1,539 packets, uncounted.

**Cause.** The kernel binds a socket to such a queue, but never reads its transmit ring.

**Fix.** Such a socket only receives, and its worker sends through the UDP socket.

**Test.** `TestSocketWithoutTransmitQueueLeavesDatagramsToTheKernel`.

**Cost.** Those workers send at the speed of the UDP path. The queues are counted at the start only.
