# An ICMP error from the outside ended an internal connection

**Found by** a model reviewing the code, and shown by an independent tester. A port with a public address allowed ICMP from the outside, for ping. An "unreachable" or
"fragmentation needed" that quoted a flow between two private addresses gave the guest's socket `ECONNREFUSED`, or lowered its path MTU.

**Cause.** An error whose quote does not start at the error's destination counted as ordinary ICMP. The host then rewrote the destination to the private address, which made the quote valid.

**Fix.** The uplink drops, as `malformed`, every inbound ICMP message that a guest would apply to a quoted connection and whose quote is not valid. That includes source quench,
redirects and unassigned ICMPv6 error types, which no rule judges by their quotes. The check precedes the choice between a port, a NAT and a load balancer, so it covers all three.

**Test.** `TestErrorFromTheOutsideMustQuoteAConnectionWithTheOutside`.

**Cost.** One comparison for a packet that is not ICMP.
