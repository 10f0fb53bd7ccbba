# A NAT port was lost or taken while its entry was missing

**Found by** independent testers and the fault workloads. A connection whose entry was lost got a random port, so the server reset it. While a handoff was late, a SYN could take the port of a connection in transit,
and the guest's RST for the server's challenge ACK ended that connection.

**Cause.** Only the entry said which port a connection had.

**Fix.**

- A connection tries the ports in an order that is a hash of its addresses and ports, so a host without the entry chooses as its predecessor did.
- A server's segment outside the window, before any other answer, shows that the port is another connection's. The entry then takes the next port of its order, and the guest's RST gets none.
  That applies while a handoff may arrive, and to a connection without a handshake. It also separates two lost connections with one first choice.
- After three such ports the RST passes, because the other connections may be those of a dead guest. An [earlier version](late-handoff-resets-nat-connections.md) had no bound. Its tester's pool now regains 700 of 700.
- A late record takes its port back from an unanswered SYN.

**Tests.** `TestNATConnectionsSurviveTheLossOfTheirEntries` and `TestNewNATConnectionsResetNoneWhoseFormerAgentIsPaused` with real guests, and those at the end of internal/agent/core/natholds_test.go.

**Cost.** After a move from a dead host, a SYN that meets the dead guest's connections needs up to three more retransmissions, of which Linux sends the first at once. A NAT port is only as unpredictable as the guest's own.

**Open.** A connection whose first choice was in use, by one that has ended since, still gets another port (`TestKnownIssueNATConnectionLosesALaterChoiceOfPortWithItsEntry`). Its probability is the block's occupancy for that destination.
A SYN that meets four connections in a row still resets the fourth.
