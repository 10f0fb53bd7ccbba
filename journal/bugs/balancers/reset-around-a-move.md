# A connection was reset when it opened around its backend's move

**Found by** an independent tester, three times. A client on the outside had connected to a public load balancer, and got a reset instead of its first answer.

**Reproduction.** A client opened 400 connections per second while a backend moved, with captures in all guests. With 24 moves of under 1 s, none of 20,469 connections failed. With 18 moves of which 12 took 1.4 to 3.2 s, one of 25,312 did.

**Cause.** The backend had sent its SYN-ACK, and was detached before the client's ACK arrived. After the move, the client's segment reached that backend intact, and its own kernel answered with the RST.
Linux discards a half-open connection if it cannot send the repeated SYN-ACK, which is due after 1 s, and a detached namespace has no route. Two namespaces and a veth pair show the same without Fathom: the connection survives 0.3 s without the link, and is reset after 1.5 s.

**Outcome.** No change. It needs no load balancer. The manual now names it. The tester's cases left no capture, so they may have had another cause.
