# The history format and the checker

## Problem

A full-size run has about 200,000 hosts on 60 machines. In 60 s they send tens of millions of packets and, by estimate, 150 million
report entries. The record must cross a slow network, survive SIGKILL of its writer, cost the measured machines little, and be
judged on 8 cores in about two minutes, by a model that shares nothing with the product.

## Format

| Option | Outcome |
|---|---|
| One protobuf message per record | Rejected on paper: about 25 bytes per report entry before compression, and an allocation per record when reading. Kept for the rare records: API calls, faults, flows. |
| Counters per flow instead of packets | Rejected: promise 3 compares one packet's send time with one report's time, and promise 6 needs to know which packet was lost. |
| Tables sorted by tenant or flow, delta-encoded by column, zstd | Chosen. `BenchmarkCheck -simulators 15` (synthetic: 151 million report entries, 4.5 million packets, 1 million ports) takes 192 MB. Synthetic times are more regular than real ones. |

A delivery repeats the sender's identity and send time from the payload. It can therefore be judged for promises 3 and 5 when the sender
was killed before it flushed the send.

## Reference model

Evaluating each packet at each version in play costs packets × versions × rules. The model instead keeps every state of every resource with
its range of versions, and an evaluation returns the version at which anything that it consulted changes. A flow then costs one
evaluation per relevant change. The evaluation itself is a linear scan. `TestVerdictHoldsThroughoutItsLifetime` compares the ranges with
evaluations made when each version was the newest.

Porcupine keeps a bit set of all operations for each state that it visits, so its memory is quadratic: about 45 GB, on paper, for
600,000 writes of one tenant. Versions fix the order of the writes, so the checker searches 1,024 calls at a time and carries the latest
invocation into the next segment.

The synthetic history above is judged in 13.3 s on 8 cores, with 6.9 GB resident (generation included). Reading the reports is most of it.

## The versions in play for promise 4

The first idea was the range from the lower of the two hosts' reports. That excuses every loss toward a host that has been cut off
since before the flow was permitted, although gateways decide such packets and the host must accept them. The range starts at the
source host's report instead, because no component may decide by an older version, and a destination VM that has not started is a
separate, counted exemption.

## Checking a full-size run

The first check of 30 s at scale 1 (740 MB) had not finished after 30 s. The test input was one real run copied 50 times: 93 million
reports, 8 million packets, 2,000,000 ports. The machine was shared and loaded, so CPU time is the better figure.

| Version, with 8 threads | CPU s | Wall s | Peak GB |
|---|---|---|---|
| Reports delta-encoded in memory; events read by one thread; a lock per packet | 96 | 23 | 7.3 |
| Files read in parts; packets bucketed per thread; no search of the reports if the newest version delivers; `GOGC=400` | 74 | 19 | 10.3 |
| `GOGC=200`, because page faults cost more than collections; tables decoded column by column | 71 | 18 | 6.3 |

The hope was 10 s. On the 8-core harness machine, real runs at scale 1 then took 20 to 38 s. A third of the CPU time is reading reports.
Drawing 32 hosts for each of 450,000 versions of one tenant was serial, and took 13 of 21 s; a tenant now has a budget of 50,000 draws,
and at least one per version (7 s).
