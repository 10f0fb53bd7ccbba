# The cost of waking up

A frontend with one host used 0.39 cores, 0.24 of them in the Go scheduler and 0.10 in its monitor thread. A gateway spent 59 µs on a datagram, 27% of it
in the scheduler. Every role paid per wake-up, not per unit of work. There were three causes.

1. An ordinary system call of an idle process wakes the monitor thread, which then polls every 20 µs.
2. While a processor is idle, each goroutine that becomes runnable wakes another thread, which finds nothing and sleeps again.
3. A gateway divided a light load among eight workers. Each had too few senders to be [moderated](../measurements/gateway-cpu.md), and woke for nearly every packet.

## Each change by itself

`reference.yaml --scale 0.1 --duration 15s` on a quiet 32-core EPYC: cores of all processes of a role, one figure per run. Variants of different roles shared
runs, so a latency cannot be assigned to one of them. The p99 of boots was 14.2 to 16.6 ms in all those runs, and 16.4 and 18.8 in the first row.

| Variant | Controllers | Frontends | Gateways |
|---|---:|---:|---:|
| Ordinary system calls on TCP sockets | 2.19, 2.13 | 1.99, 1.95 | 2.80, 2.73 |
| **Raw system calls** (`wire.Socket`); all rows below have them | 2.03, 2.13 | 1.48, 1.56 | 2.49, 2.55 |
| The same on the API's connections; not kept | 2.04, 2.02 | | |
| 4 processors | 1.97 | 1.46 | |
| 2 processors | 1.81 | 1.30 | |
| 1 processor | | 1.01, 0.99 | 1.24 |
| **The count follows the load**, from 2 in controllers and 1 elsewhere | 1.77, 1.80 | 1.02, 1.05 | 1.47 |
| One gateway worker, 32 processors | | | 0.86 |
| One worker, and the count follows the load | | | 0.73 |
| In a later build: eight workers, and the count follows the load | | | 1.52 |
| That build with **as many active workers as processors** | | | 0.75, 0.79, 0.84 |

The gateway's timer is now also armed without a read. That was in every row, and not measured alone. One worker is moderated sooner than eight: the median round
trip of tenants rose from 2.5 to 2.7 ms, and its p99 did not.

## Why the count is not fixed

One processor is as cheap, but a start, a storm of handshakes and a high change rate need all cores. So one saturated sample of 25 ms enables all
processors, and every 0.5 s the count falls to twice the mean load. One run each at scale 0.1, without and with that:

| Load | All processors | Following the load |
|---|---|---|
| `mass-start.yaml`: p99 of boot and round trip, ms | 16.4, 7.5 | 16.7, 5.7 |
| `restart-frontends.yaml`: hosts current after, s | 3.4 | 2.9 |
| The same: p99 of writes and round trip, ms | 17, 85 | 41, 108 |
| 30,000 changes/s offered: saved per second; median write, ms | 25,100; 32 | 23,900; 22 |

The last three rows are from invalid runs, because the machine could not generate the load in time. They exclude only a collapse.

Two limits are known from reading the runtime, and were not measured. The count cannot change during a garbage collection. And the signal is CPU time,
so a process that steadily gets under three quarters of its processor does not look saturated. Setting `GOMAXPROCS` fixes the count.

A change of the count moves senders between a gateway's workers, which can reorder the datagrams that are queued at that moment.

## Simulators

A simulator's profile is flat: 54% is the kernel, mostly the hosts' own datagrams, 13% the scheduler and 5% Pebble's commit. Nothing was kept.

| Option; eight simulators with 20,000 hosts, one run each | Cores | Boot p99, ms |
|---|---:|---:|
| Unchanged, two runs | 10.3, 10.2 | 18.5, 15.9 |
| A memtable of 1 MiB instead of 8 | 10.2 | 14.7 |
| 2 processors instead of 4 | 9.1 | 22.1 |

Two processors save CPU time, but add the delay that the saving was meant to remove. That run also had eight gateway workers. A simulated host took 123 to 131 kB.

## Revocations did not become slower

Their p99 on one machine rose from 7.4 ms at 4feb2a7 to 11 at c72763b. I expected a slower feed. But the median had doubled while writes were as fast as before,
and the cause is commit 3343aaa: a revocation now ends at the first denied packet instead of the last delivery, and probes send every 5 ms.

| Build | Ends at | p50, ms | p99, ms |
|---|---|---:|---:|
| 4feb2a7 | The last delivery | 2.8 | 7.3 |
| 44cff8e | The last delivery | 2.5, 2.6 | 7.7, 7.5 |
| 44cff8e | The first denied packet | 6.5 | 11.8 |

The later definition stays: it is an upper bound of the enforcement time, and the earlier one a lower bound. Figures across that commit differ by about 4 ms.
