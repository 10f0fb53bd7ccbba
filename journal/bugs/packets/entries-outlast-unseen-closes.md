# Entries outlasted the closes that their host had not seen

**Found by** the seeded test of test/connections, once it checked the entries of its runs with loss too. Of 300 such runs, 37 kept an entry for 5 days, and with it any NAT port.

**Cause.** The guest's RST was lost while the agent was down. Or the guest accepted a RST after a gap, which the host may not trust, and its acknowledgements in flight made the connection look alive.

**Fix.** An entry remembers a restart, a move and any RST of the peer. After 4 idle minutes the sweep sends the guest one keepalive with the peer's address. A socket answers with an ACK, and otherwise the RST closes the entry, and the peer's socket too.
Probing every idle connection would also cover a guest's reboot, but would send a packet through the network for each healthy one.

**Tests.** `TestConnectionsSurviveChangesAndLeaveNoEntries`, whose 600 runs of 120 seeds now keep no entry, and `TestIdleConnectionThatMayHaveEndedGetsOneKeepalive`.

**Cost.** After a restart, one keepalive and one ACK for each connection that is or becomes idle, at most 256 per port in 15 s. A keepalive that the guest misses is not repeated, and an entry of release 5 gets none.
