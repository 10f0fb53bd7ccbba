# Stalled TLS handshakes blocked a listener

**Found** by a model reviewing the code (library-contracts.md), and confirmed by the test. 1,024 connections that stall after a valid ClientHello kept every
other handshake waiting for 10 s.

**Cause.** At the limit, only a connection without a ClientHello was evicted, so that a reconnecting fleet loses no finished TLS work.

**Fix.** A handshake can also be evicted if its source address has 64 pending, and has completed none for a second. A machine with many simulated hosts keeps
completing them.

That left stalls from more than 16 addresses. At the limit, a handshake is therefore also evicted if its address has completed none for 2 s, however few it has pending.
Without authentication it cannot be told from that of a very slow host, which then connects again. A flood that keeps the listen backlog full still delays others.

**Tests.** `TestSourceThatStallsAfterItsClientHellosDoesNotBlockHandshakes`, `TestStallsFromManySourcesDoNotBlockHandshakes`.

**Cost.** A map entry for each address with a pending handshake. While 1,024 are pending, one that takes over 2 s can lose its work.
