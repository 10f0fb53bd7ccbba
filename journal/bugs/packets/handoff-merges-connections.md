# Moves shortened the idle timeout of TCP connections

**Found by** a model testing the packet path. After plain moves, 2 to 5% of established connections expired in 2 minutes.

**Cause.** A segment that reached the new host before the old host's record made an entry that had seen one end only. The import kept one of the two entries whole.

**Fix.** The import merges what both ends have sent, and keeps the later activity. It does not merge across a SYN that the new host has seen, or with a closed connection.

**Test.** `TestConnectionIsEstablishedInAnyOrderOfSegmentsAndHandoff` and `TestHandoffKeepsTheTimeOfALaterPacket`.

**A failed first attempt.** The test of all orders showed a second case: a SYN-ACK from the new host makes no entry at all. An imported SYN now counts as possibly accepted.

**Cost.** One flag per entry, in memory only.
