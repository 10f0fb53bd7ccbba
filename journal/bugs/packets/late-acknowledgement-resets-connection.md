# A reordered acknowledgement reset a public connection

**Found by** an independent tester, in the first version of [ownership by acknowledgement](../../decisions/connection-identity.md), before its release. After backends were added, 1 or 2 of 16 downloads were reset within 20 s.

**Cause.** A backend refused an acknowledgement that was over 64 KiB behind. That seemed harmless, since the RST of another backend then has an old number. But the segment also made an entry there,
which knew no numbers, and so owned the next current segment until the guest had answered.

**Fix.** An entry owns nothing until its guest has acknowledged. A connection that has had a segment within a second also owns acknowledgements up to 32 MiB behind.

**Tests.** `TestEntryOfAStraySegmentOwnsNoOtherOne`, `TestBusyConnectionOwnsAReorderedAcknowledgement`.

**Cost.** Within that second, an entry claims 1 in 128 successors of a connection whose end it has missed.
