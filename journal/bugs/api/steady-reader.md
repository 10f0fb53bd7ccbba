# A steady reader of a large page was disconnected

**Found** by a model testing the limits. A page of 11 MB at 3 Mbit/s was cut off after 10 s.

**Cause.** The timeout covered one write, and a unary response is one write.

**Fix.** Responses are written in parts of 32 KiB, and `TCP_NOTSENT_LOWAT` makes the kernel report progress at about that size. The timeout had also bounded the
memory of slow readers, so an account with over 64 MiB of unsent responses now gets no further lists or writes.

**Tests.** `TestSteadyReaderGetsALargeResponseAndPaysForIt`.

**Cost.** That new limit.
