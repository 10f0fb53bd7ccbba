# A UDP flow returned to a backend that it had left

**Found by** the services' soak, and shown by an independent tester. While a backend was detached for a move, another one answered a datagram. The flow's next datagrams reached the first again.

**Cause.** The other backend's answer could overtake the gateway's release of the pin. The client's host ignored the answer as a late one, and the release then left the flow without a pin.

**Fix.** The entry remembers the sender of an ignored answer. A release pins the flow to it, if that answer is the flow's latest packet.

**Test.** `TestAnswerThatOvertakesTheReleaseOfAPinSetsTheNextOne`. The tester's script failed in 1 of 55 moves before the fix and in none after it, which alone proves little.

**Cost.** 8 bytes per entry.
