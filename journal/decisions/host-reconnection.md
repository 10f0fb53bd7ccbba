# When a host changes its frontend

[reconnect-storm.md](reconnect-storm.md) describes the storm of 900,000 sessions and the frontend's changes. The hosts fed it in these ways:

| Before | Now |
|---|---|
| All hosts left a frontend when it was 1 s stale. | Each tolerates a random 1 to 4 s. |
| A host dialled after its delay even if the frontend had recovered. | It checks again. |
| Each slice reset the backoff to 20 ms. | Failed handshakes and short sessions back off from 250 ms to 4 s, and only lasting sessions undo that. |
| A handshake was abandoned after 1 s, until all 30 frontends had timed out. | It gets 3 s, and more after each timeout. |

They were not measured one by one, and without the frontend's changes they did not end the storm.

## Pacing in a simulator

Thousands of hosts share one machine's threads and transmit queue. Unpaced dials overflowed that queue and lost tenant packets.
Two limits were tried with 20,000 hosts and 4 frontends on a quiet 32-core machine, three runs each. The runs did not
alternate, lasted 24 and 16 s, and the frontend changed between them, so the comparison is rough.

| Limit per simulator | One frontend killed: hosts current, s | All restarted, s | Packets more than 10 ms late |
|---|---|---|---|
| 64 handshakes at a time, each counted for at most 50 ms (`3764077`) | 1.19, 1.23, 1.05 | 3.9, 3.4, 3.1 | 3.9, 2.9, 2.4% |
| 1,000 dials a second (`e3a2251`) | 0.90, 0.86, 0.89 | 3.9, 3.2, 3.5 | 6.2, 3.3, 3.9% |

The rate was expected to end the lateness, and did not. The harness marks all six runs invalid for it; none had a violation. Its cause
was not established. The rate stays because it is one library call and bounds the packet rate directly.
