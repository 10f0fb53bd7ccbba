# One outside client evicted a port's other connections

**Found by** a model reviewing the code, and shown by an independent tester. One client used 150,000 pairs of port numbers of a public UDP service. None of the port's 64 idle NAT flows survived.

**Cause.** A full table evicts from the peer port with the most entries, and the whole outside is one peer port.

**Fix.** The connections that the outside has opened count apart from those that the port has opened. Among equal loads, the entry of the address with the largest share goes first.
An IPv6 address counts as its /64. That also separates the clients behind a router.

**Rejected.** Counting by address alone: a flood from many addresses would then have small loads, and evict every real peer first. Shares are rounded to 1/64, so that among many
small peers the idle time still decides.

**Test.** `TestFloodFromTheOutsideEvictsOnlyItsOwnEntries`.

**Cost.** 16 KiB for a table that has been full, and one more counter for each change of an entry there.
