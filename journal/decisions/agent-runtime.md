# The cost of a simulated host

Simulators were the largest cost of a run: 11 cores for 20,000 hosts. Each host must keep its own socket, session,
tables and saved state, and gets a version update up to five times a second. Updates of different hosts therefore cannot
share a datagram or a system call.

## Roofline

One exchange needs an epoll event, a receive, a send and a share of an fsync. `BenchmarkVersionExchange` compares 4,000
agents with 4,000 sockets that only echo. One run on a shared machine, with the sender's time included and without huge pages:

| Case | CPU µs per exchange |
|---|---:|
| Echo | 23.1 |
| Agents, 4 pollers that wake for each datagram | 45.1 |
| Agents, 1 such poller | 42.3 |
| Agents, 4 pollers that poll once per millisecond | 42.3 |
| Agents, 1 such poller | 37.6 |

The state machine's part takes 0.15 µs when it is in the cache. In a simulator it never is, so profiles show the time at
first accesses: a mutex, an AES key schedule, a map. The rest is the kernel (36% of samples) and waking threads (12%).

## Each change

The reference workload at scale 0.05 has four simulators of 2,500 hosts. Giving each a different binary compares four
variants under the same interference. Rows compare only within one run; each run was made once, on 12 cores of a shared machine.

| Run | Variant | Cores | Of which user | Sleeps/s | Tenant packets/s sent |
|---|---|---:|---:|---:|---:|
| 1 | A wake-up per datagram; 4 pollers and 4 senders | 0.98 | 0.53 | 9,573 | 7,846 |
| 1 | Sockets polled once per millisecond | 0.82 | 0.44 | 5,007 | 8,662 |
| 1 | The same with 1 poller and 1 sender | 0.79 | 0.43 | 4,281 | 9,313 |
| 1 | The same with `GOMAXPROCS=2` | 0.71 | 0.38 | 2,312 | 9,666 |
| 2 | 1 poller and 1 sender | 0.73 | 0.38 | 3,929 | 7,428 |
| 2 | The same with the heap on huge pages | 0.66 | 0.32 | 4,014 | 7,133 |
| 3 | 12 threads, 4 pollers, small pages | 0.75 | 0.41 | 4,177 | 8,328 |
| 3 | **4 threads, 2 pollers, huge pages** | 0.64 | 0.32 | 3,840 | 7,955 |
| 3 | 2 threads | 0.59 | 0.28 | 2,328 | 8,854 |
| 3 | 1 thread | 0.58 | 0.27 | 928 | 10,274 |

Four threads are the default although fewer are cheaper. With one, 0.78% of packets were more than 10 ms late instead of
0.09%, and two leave little room for handshakes or heavy traffic. Huge pages cost 18 MB of 240 in run 2.

Polling by timer needs an epoll instance that the Go runtime does not watch. Otherwise each datagram still wakes a
thread, even while the goroutine sleeps.

Three changes were not measured by themselves: tenants and ports in arrays instead of maps, a port in one allocation
without its retained message, and a boot's attachment sent with its acknowledgement. Run 2 had the last two, and its
reference variant used 0.80 cores against 0.82 in run 1, which is within the noise. Fewer answers from gateways are in [liveness.md](liveness.md).

## Together

Scale 0.1 for 20 s on a quiet 32-core machine, three alternating runs. Only the simulators' binary differs.

| Simulator | Cores | kB per host | Boot p99, ms | Offload p99, ms |
|---|---|---|---|---|
| `bc6630d` | 11.20, 11.26, 10.76 | 112, 111, 111 | 106, 34, 30 | 57, 51, 50 |
| `3764077` | 6.49, 6.36, 5.91 | 96, 98, 97 | 29, 28, 24 | 56, 53, 53 |

## A wrong guess

Stop-the-world pauses of up to 49 ms on the shared machine made the garbage collector look like the problem. They came
from threads that other processes had descheduled. A simulator allocates 3 MB/s and collects about once in 20 s.

## Soak

`workloads/soak.yaml` at scale 0.005 (four simulators of 250 hosts; seed 284782526, `fd00d2d`) ran for 30 minutes. By thirds, a
simulator had 102, 109 and 111 MB resident and 15, 29 and 29 MB on disk, with 278 goroutines and 528 files throughout.
The run failed on two defects of the fault injection, and was not repeated after their repair:

- `cut_direct` knew gateways by the pool at the start of the fault, so it dropped the packets of a gateway that returned
  during it. The one violation, a lost packet, was sent to such a host at such a time. The fault now reads the Geneve header.
- Disk snapshots were kept in memory, so a rollback failed after a restart of the simulator. They are now files.

## The largest scale on one machine

The reference workload for 12 s on a quiet 32-core machine at `e3a2251`, one run each, without violations:

| Scale | Simulator cores | Late packets | p99 boot / revocation / version, ms |
|---|---:|---:|---|
| 0.2 | 13.1 | 0.9% | 122 / 34 / 216 |
| 0.25 | 14.7 | 2.4%, invalid | 103 / 49 / 333 |
| 0.3 | 14.9 | 13.1%, invalid | 321 / 156 / 939 |
