# Stalled TLS handshakes blocked a listener

**Found** by a model reviewing the code (library-contracts.md), and confirmed by the test. 1,024 connections that stall after a valid ClientHello kept every
other handshake waiting for 10 s.

**Cause.** At the limit, only a connection without a ClientHello was evicted, so that a reconnecting fleet loses no finished TLS work.

**Fix.** A handshake can also be evicted if its source address has 64 pending, and has completed none for a second. A machine with many simulated hosts keeps
completing them.

**Still open.** Stalls from more than 16 addresses block the listener as before. Without authentication they cannot be told from a slow fleet, whose
handshakes must all complete (`TestSlowHandshakesBeyondTheLimitAllComplete`).

**Tests.** `TestSourceThatStallsAfterItsClientHellosDoesNotBlockHandshakes`.

**Cost.** A map entry for each address with a pending handshake.
