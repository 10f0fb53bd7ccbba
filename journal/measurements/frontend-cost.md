# A frontend at 50,000 changes/s

## Problem

`reference.yaml --scale 0.05 --change-rate 50000` saved about 29,600 changes/s. It has two frontends, so each applies the whole feed and sends 20,000 updates a second
to its 5,000 hosts. There were four limits, one behind the other.

1. **The measure of lag.** A loop that had been busy for 100 ms queued its acknowledgement behind the small tenants' versions, which have one tenant's budget. It thus reported that
   budget as lag. The lag is now the age of the oldest unsent port of a tenant within its budget, so a loop that is busy but keeps up limits no write.
2. **One loop.** It computed for 55% of the time, waited for the feed's write lock for 23%, and wrote to sockets for 20%, at 13,000 updates a second. The profile is flat: cache misses
   in ticks, ports, receipts, direct rules and the scheduler.
3. **The generator.** Thousands of writes selected on the `Done` channel of one context, and each `select` locks it. It was 49 to 2,400 ms late at p99, and on a quiet host is within its limit of 20 ms with a context per worker and rarer collections.
4. **The simulators.** On four threads they sent 1.2% to 5% of packets late, which makes a run invalid. On six, none of seven runs did.

## Options

Runs of 15 or 20 s on 32 cores, one each, so small differences mean nothing. Runs in which the host withheld over 20 s of CPU time are left out. Latencies are p99 in ms.

| Build | Refused | Boot, revocation, version |
|---|---:|---|
| The new lag alone | 23% | Infinite |
| With huge pages and prefetched ticks | 21% | Infinite |
| And a goroutine for the writes | 15%, 20% | Infinite |
| Leaner updates, the feed on the loop's goroutine, the generator's fixes; three runs | 0, 0, 0 | 325, 448, 286; 253, 230, 239; 231, 245, 224 |
| The last two had `GOGC=400` and eight threads. The same, with the feed on its own goroutine | 0 | 308, 323, 243 |
| The same with five frontends, as a bound for several loops | 0 | 113, 52, 235 |
| Loops that write by themselves: one | 10% | Infinite |
| Two | 1% | Infinite |
| **Four (kept)**; the second on a busier host | 0, 0 | 167, 146, 241; 520, 307, 454 |
| Four, with `GOGC=200`: 1,393 MB against 820 | 0 | 108, 88, 217 |

So a frontend again has several loops, but one per four processors: a frontend of the usual size keeps one, and its idle cost. Blocks of 64 host IDs share a loop, so that racks keep their ticks.
The goroutine for the writes was removed again ("Write a busy loop's messages beside its next iteration"), and the feed on the loop's goroutine was not kept.

Two smaller changes were not measured alone. An update to a ticked host lists only the tenants whose slice changed. Awaited versions use up the budget of the small tenants' rounds, which took a frontend's datagrams
from about 12,000 to 10,000 a second. Without any rounds the loop was still saturated, so they were not the limit.

## Result

Runs of 30 s with the kept design. The target, 4feb2a7 without waits, is 88, 78 and 492 ms. Boot and revocation miss it; the write alone has a p99 of 68 to 117 ms.

| Variant | CPU time withheld, s | Refused | Boot, revocation, version | Verdict |
|---|---:|---:|---|---|
| **Kept**, final build, three runs | 12, 2, 2 | 0 | 214, 190, 268; 117, 80, 210; 126, 84, 225 | Passed |
| **Kept** | 4 | 0 | 176, 122, 251 | Passed |
| **Kept** | 19 | 0.6% | 810, 606, 615 | Failed |
| A loop ends its iteration when the feed waits for the lock | 41 | 0.6% | 573, infinite, 544 | Failed |
| 2 ms between two applications of the feed | 18 | 0 | 186, 95, 254 | Passed |
| Both | 2 | 0 | 326, 111, 441 | Passed |

The loops still wait for the lock for 45% to 50% of the time in every variant, so neither was kept. At `--scale 0.1`, four loops used 2.00 cores against 1.87 for one, with the same latencies (one run each).
A host now keeps a tick that overtakes its update. Missed receipts fell from 3,000 to 15,000 in 15 s to 700 to 4,100 in 30 s, but not in alternating runs.

On a machine that withheld 350 to 990 s of CPU time from each pair of workloads, all runs were invalid. There dced2f1 saved 35,212, 34,436 and 34,639 changes/s, and 4feb2a7 35,359, 49,877 and 49,926.

## Twice the capacity

`starved-controllers.yaml` with other rates and shares, for 60 s on eight cores of a busy machine, one run each. No run had a violation, an election or a replaced link.
Frontends had `GOMAXPROCS=1` where they were starved: a paused process keeps its processor count, so two frontends otherwise differ eightfold in capacity.

| Starved role and its CPU share | Offered | Saved | Largest controller, frontend, gateway, MB | Host moves | Boot and version p99 10 s later, ms |
|---|---:|---:|---|---:|---|
| Controllers, 25% | 4,000 | 3,735 | 378, 126, 79 | 0 | 52, 184 |
| | 8,000 | 4,104 | 462, 149, 85 | 0 | 300, 540 |
| Frontends, 10% | 3,000 | 3,005 | 352, 109, 67 | 18 | 62, 171 |
| | 4,000 | 3,310 | 381, 119, 69 | 185 | 57, 186 |
| | 6,000 | 3,265 | 406, 136, 72 | 1,197 | 441, 587 |

Throughput and memory hold. **Hosts still leave starved frontends**, mostly for silence, when their standby frontend looks fresh for a moment. Letting a frontend that the controllers list as lagging never look fresh gave
94 moves instead of 185, and 251 instead of 1,197 with 2,658 changes/s saved. It was not kept, because it could also delay a real failover, which was not measured. Without a fixed processor count, 2,000 offered changes/s moved 1,274 hosts and 4,000 moved 66. Runs of 20 s with starved controllers replaced up to 14 links.

## A frontend with 11,100 hosts

`one-frontend.yaml` with 2.5 times its hosts, ports and tenants, and 5,000 changes/s in the feed, on eight cores of a busy machine. Ticks and receipts took half of the CPU time, nearly all of it in cache misses.

| Build | Cores |
|---|---|
| Before | 0.58, 0.58, 0.59 |
| Prefetch a group's sessions, one level of pointers at a time | 0.60, 0.60, 0.56 |
| Prefetch and huge pages | 0.50, 0.48, 0.53; 0.50, 0.49 |
| **Huge pages alone (kept)** | 0.49, 0.50 |

In the profile, the prefetch only moved the misses into its own loops. Huge pages need a kernel that allows them on request.

The packets were not reduced. Such a frontend sends 7,000 datagrams a second, about half of them bundles and half small tenants' versions, and each has an answer. It sends only 290 updates, so their reports and TCP
acknowledgements do not matter. A tenant ID takes 9 of the 12 bytes of a version, so shorter IDs would save bundles.

## A wait for a large tenant

Its median is about 240 ms with ticks of 150. It needs the last of all groups, and so a whole interval, where one host needs half. By the constants, the rest is the write and its stable position, up to 20 ms each in the relay and
until the frontend reads receipts, and on average 25 ms each until the next publication and the link's next request. That sum was not measured by parts, and nothing was changed. c72763b sent every host of an awaited tenant
a message, which a small fleet can afford.
