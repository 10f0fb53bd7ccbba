# A repeated SYN gave an established connection the timeout of a handshake

**Found by** `TestClosesEqualThoseOfLinux` in its first 84 runs. That test gives Linux's conntrack the packets at a guest's edge, and compares which connections are open.

**Cause.** Each SYN restarted an entry that was not established yet, which discarded the guest's SYN-ACK. If the guest did not repeat that and then sent nothing, the entry expired after 2 minutes.

**Fix.** A SYN with the sequence number that the guest has already acknowledged restarts nothing.

**Test.** `TestRepeatedSYNWithoutAnAnswerLeavesAConnectionEstablished`. There is no cost.

The comparison found one other difference, in which Linux is wrong: it takes a retransmitted FIN for that of the other end. The test corrects that state.
