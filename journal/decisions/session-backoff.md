# Which short sessions make a host back off

## Problem

A host took every session of under 5 s for overload, and doubled the delay before its next handshake up to 4 s. That backoff came with the end of a
storm of 900,000 sessions. But a drain or a crash also ends a short session, so in a rolling restart of two frontends new VMs were unreachable
for seconds beside a ready frontend. The penalty also shrank only when a session ended, so an overload of an hour ago still delayed a redirect.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A backoff for each frontend | With 30 overloaded frontends, each host makes 30 handshakes before it slows down. Two frontends that crash in turn both collect a penalty. |
| Never count a closed connection | Frontends that close every session and keep running get a handshake from each host every 20 ms. |
| Cap the delay after a closed connection at 500 ms | That case still costs about 3 handshakes per host and second, against 0.4. |
| Excuse only the events whose rate the frontends control | Chosen |

## Decision

These are no sign of overload:

- A redirect, because frontends pace those.
- The first short session that one frontend process closes. The Greeting has the process's start time, so a crash loop costs each host at most one
  undelayed handshake per start. A frontend that sends no start time is never excused.
- The first `REASON_UNAVAILABLE` of a search, because one frontend may be draining.

The first two do not apply if the frontend had reported lag. Silence, staleness, other refusals and protocol errors count as before. The penalty
now shrinks with all the time in other sessions, including the current one.

## Results

Two frontends, 256 simulated hosts and 10 boots a second, with all processes on three shared cores. Each restart follows as soon as `/readyz` answers.

| Fault | Runs | Result |
|---|---|---|
| 30 restarts with SIGTERM, in turn | 1 | Slowest boot 0.29 s |
| One frontend killed 6 times, 4.5 s apart | 1 | Slowest boot 0.03 s |
| 30 restarts with SIGKILL, in turn, about five a second | 3 | Two runs met the p99 of 1 s. In the other, 3 of 94 boots took up to 1.37 s. |

The overload penalty was suspected for the last row. In the two instrumented runs it was 0 for the most frequent delays. A few hosts had reached a frontend
that was dying or starting up to 13 times in a row, so the ordinary retry delay had grown to 1 s. That delay was kept, because it bounds the
dials of a fleet whose frontends are all down. No overloaded fleet was run with this change.
