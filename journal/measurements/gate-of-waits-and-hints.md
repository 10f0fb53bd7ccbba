# The gate after the new wait rule, hints and write path

563cfc69 against 35d0c064 unless stated, alternating on 32 cores. All changes are measured together here; their own pages have what was measured of each alone. Times are p99 in ms.

## Reference, scale 0.1, 30 s

**The machine was busy in four of the six runs, so this series decides nothing about latency.** The last column is the time for which its virtual CPUs waited, in a run of 50 s.

| Build | Boot | Revocation | Version | In force | Cores: controllers, frontends, gateways, simulators | Waited, s |
|---|---:|---:|---:|---:|---|---:|
| Old | 135 | 81 | 252 | 493 | 1.73, 1.70, 0.69, 10.4 | 179 |
| New (invalid: late packets) | 152 | 84 | 433 | 267 | 1.77, 1.72, 0.83, 6.9 | 179 |
| Old | 43 | 30 | 173 | 331 | 1.75, 1.63, 0.76, 10.5 | 116 |
| New | 16.8 | 14.0 | 389 | 22.0 | 1.93, 1.73, 0.79, 6.4 | 21 |
| Old | 25 | 17 | 167 | 288 | 1.77, 1.60, 0.77, 10.5 | 102 |
| New | 21.4 | 16.8 | 389 | 29.3 | 1.90, 1.74, 0.79, 6.4 | 37 |

The repetition with 3df2bcdc had a quiet machine (2 to 16 s), and all six runs passed:

| Build | Boot | Revocation | Version | In force | Offload | Cores: controllers | Frontends | Gateways | Simulators |
|---|---|---|---|---|---|---|---|---|---|
| Old | 17.6, 16.6, 16.3 | 12.9, 12.7, 12.3 | 164 | 285, 272, 302 | 56, 53, 54 | 1.83, 1.83, 1.82 | 1.60, 1.66, 1.67 | 0.68, 0.73, 0.73 | 10.1, 10.0, 9.9 |
| New | 16.0, 15.3, 14.5 | 13.5, 11.3, 11.6 | 388 | 21.2, 18.6, 18.1 | 57, 56, 56 | 1.87, 1.81, 1.87 | 1.71, 1.64, 1.71 | 0.81, 0.68, 0.72 | 6.2, 5.9, 6.0 |

The new harness makes four times as many waits. `dead-hosts.yaml --scale 0.1` passed three times beside those runs: 92, 0 and 20 of about 2,220 waits were blocked, each by a changed port on a dead host.
Such a port blocks every later version of its tenant, so the share depends on whether a busy tenant is hit.

Three full runs of 75 s on a quiet machine, of the new build only, are in [the manual](../../docs/performance.md#one-machine). A run of 30 s has the same number of probes in less time, so it costs more per second: simulators need about 6 cores there, and 4.7 to 5.4 in a full run.

## A silent zone

The machine was quiet, and all six runs passed without a violation.

| Build | Boot, worst 10 s | Revocation, worst 10 s | Version, worst 10 s | Cores: controllers | Frontends | Gateways | Simulators |
|---|---|---|---|---|---|---|---|
| Old | 225, 376, 358 | 77, 107, 354 | 386, 327, 403 | 2.91, 2.81, 2.56 | 1.57, 1.53, 1.37 | 0.74, 0.74, 0.66 | 6.3, 6.5, 5.7 |
| New | 83, 192, 179 | 38, 23, 147 | 588, 487, 515 | 2.84, 2.95, 2.77 | 1.41, 1.36, 1.37 | 0.78, 0.78, 0.72 | 3.9, 4.2, 3.7 |

Waits during the silence use claims. Their worst 10 s was 2,068, infinite and 1,487; the verdict excuses waits that a server's fault delays.

## What got worse

- **Peak memory at this size:** controllers 2.2 GB in all instead of 1.04, and frontends 2.0 instead of 1.6. The likely cause is [the collector's headroom](../decisions/controller-memory.md) under the bulk load. At 200,000 hosts controllers need less than before, 11.1 GB instead of 14.0.
- **Gateways** use 5 to 9% more CPU time with a silent zone. In the quiet reference runs, the medians of controllers and frontends are 2 to 3% higher.
