# Spoofed segments ended connections, and ordinary closes did not

**Found by** a model reviewing the code, and by independent testers:

- An ACK and a RST far outside the window, which both kernels ignored, ended an idle connection through a NAT after 2 minutes.
- About 1,100 cancelled requests blocked a server for 2 hours. The guest's RST had the number of its FIN, one below the next.
- After a restart or a move, no RST closed an idle connection.
- Attempts that the rules had denied kept their NAT ports for 2 minutes.

**Cause.** An entry took any higher sequence number for the next one, accepted only a RST with exactly that, and saved none. A full block took an unanswered attempt for a connection in use.

**Fix.** [TCP windows](../../decisions/tcp-windows.md), which also has the cost. Two timeouts were below the RFCs' minimum too: a full block now takes an idle connection's port after 2 hours and 4 minutes,
when Linux has sent its keepalive, and an echo entry lasts a minute.

**Tests.** Those in internal/agent/conntrack/tcp_test.go, and `TestResetRightAfterARunOfSegmentsClosesTheConnection`.
