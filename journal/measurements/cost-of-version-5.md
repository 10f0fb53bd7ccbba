# What the restructuring and the fixes of feature version 5 cost

The question was whether the split of the API server, the registered kinds and the fixes made the main job slower. None of them was meant to gain speed.
563cfc69 and the new build ran alternately on 32 AMD EPYC cores, with fresh seeds. Every run was valid and passed, with no violation. Times are p99 in ms.

## `reference.yaml --scale 0.1 --duration 30s`

| Series | Build | Boot | Revocation | Offload | In force | Worst 10 s of boots | Cores: controllers, frontends, gateways (medians) | Controllers' MB |
|---|---|---|---|---|---|---|---|---|
| 1, three runs | 563cfc69 | 16.3 to 18.9 | 12.0 to 14.1 | 53 to 57 | 272 to 288 | 18 to 19 | 1.81, 1.64, 0.70 | 1,023 to 1,050 |
| | 645961c7 | 15.6 to 16.9 | 12.0 to 13.4 | 54 to 56 | 277 to 299 | 18, 19, **77** | 1.79, 1.68, 0.68 | 1,052 to 1,073 |
| 2, three runs | 563cfc69 | 15.5 to 25.9 | 12.0 to 18.7 | 53 to 62 | 274 to 328 | 16 to 31 | 1.75, 1.59, 0.67 | 1,029 to 1,042 |
| | f353dd46 | 15.2 to 22.0 | 12.7 to 15.9 | 54 to 58 | 275 to 342 | 16, 30, **76** | 1.76, 1.62, 0.68 | 1,055 to 1,069 |
| 3, five runs | 563cfc69 | 15.4 to 18.9 | 11.8 to 13.1 | 53 to 57 | 272 to 314 | 16 to 21 | 1.78, 1.61, 0.67 | 1,025 to 1,049 |
| | c9ed2fc7 | 15.9 to 19.6 | 12.4 to 13.8 | 55 to 61 | 271 to 297 | 17 to 20 | 1.83, 1.69, 0.68 | 1,058 to 1,077 |

The first pair of series 2 ran while the machine lost CPU time, and has both builds' highest figures. In series 3 the machine's CPUs waited longer during the new build's runs, and its CPU use follows that wait.

- Latency and CPU use differ by less than one build's runs do.
- The controllers use about 3% more memory, in every run. The cause was not searched for.
- Two of the new build's 11 runs had one slow window, in which writes took 66 ms too, and none of the old build's. Both were the last run of their series.
  Series 3 was added to repeat that, and did not. It is unexplained.

## A silent zone

Two of five controllers, two of six frontends and one of three gateways become silent together, with 12,000 hosts and 600 changes/s. Cells are the worst 10 s of boots.

| Series | 563cfc69 | New |
|---|---|---|
| 1 | 347, 289, 379 | 205, 305, 395 |
| 2 | 287, 332, 257 | 87, 281, 67 |

## Starved frontends

A [check on shared cores](check-of-guests-and-sessions.md) suggested that the new backoff moves more hosts. Ten alternating runs each of `small-fleet-starved-frontends.yaml` on the 32 cores
moved 259 hosts in all with 563cfc69, in four runs, one of them invalid, and 279 with the new build, in five runs. So no difference showed.

## CI

`.ci/run` took 1,710 s at 563cfc69, and takes about 540 s on a fresh clone with the modules and most of their builds cached. Its first concurrent layout put all unit packages in one job.
On three cores under the race detector, that starved the Raft tests, so packages that run clusters now have cores of their own.
