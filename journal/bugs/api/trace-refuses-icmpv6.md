# `trace --protocol icmpv6` was refused for dual-stack ports

Found by a model reviewing the code. The message said that ICMPv6 is IPv6 only.

**Cause.** The addresses were chosen before the protocol was read, IPv4 first.

**Fix.** ICMPv6 prefers IPv6 addresses.

**Test.** `TestRefusals/TraceSelectsTheFamilyOfItsProtocol`.

**Cost.** None.
