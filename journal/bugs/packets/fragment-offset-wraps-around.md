# A malformed fragment passed the firewall as a whole packet

**Found by** a model testing the packet path. A guest that could reach one port of a VM in its network delivered packets to any port of that protocol. a2b6ac0 has the bug too.

**Cause.** The guest sent a permitted first fragment, and an oversized one that ended beyond byte 65,535. The agent split that, and the 16-bit offset of a part became 0. The part was then an
unfragmented packet with ports of the guest's choice, and was judged by those of the first fragment.

**Fix.** The parser refuses such a fragment as malformed.

**Test.** `TestFragmentBeyondTheLongestDatagramIsDropped`.

**Cost.** None. The source host must have the fix.
