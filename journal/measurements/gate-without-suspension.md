# The gate after the deletion of suspension

03af52c4 against b3748aee, alternating on 32 EPYC cores, with fresh seeds. All 18 runs were valid and passed. Times are p99 in ms, in the order of the runs.
The new build also has the rule for a port's wait, the registrars' fixes, names in frontends and TCP's sequence windows, so the table gives their cost together.
The machine's virtual CPUs waited for 92, 34 and 39 s in the old build's rounds of 150 s, and for 62, 44 and 10 s in the new one's.

| Workload | Build | Boot | Revocation | In force | In force, worst 10 s | Cores: controllers, frontends, gateways, simulators (medians) |
|---|---|---|---|---|---|---|
| `reference.yaml --scale 0.1 --duration 30s` | Old | 17.6, 15.6, 17.5 | 13.4, 12.0, 12.2 | 19.7, 17.7, 18.2 | 22, 18, 20 | 1.84, 1.28, 0.72, 5.67 |
| | New | 17.0, 17.6, 17.0 | 12.8, 26.3, 12.9 | 18.4, 46.1, 18.0 | 20, 73, 19 | 1.84, 1.25, 0.71, 5.68 |
| `gray-machines.yaml --scale 0.1` | Old | 61, 57, 64 | 56, 43, 17 | 407, 335, 456 | 488, 387, 518 | 1.86, 1.50, 0.92, 5.58 |
| | New | 57, 53, 46 | 52, 44, 26 | 553, 583, 536 | 685, 626, 630 | 1.87, 1.48, 0.93, 5.32 |
| `silent-zone.yaml`, without its allow lists and TCP flows | Old | 38, 23, 29 | 25, 15, 16 | 1,083, 866, 1,375 | 1,472, 1,291, 2,315 | 2.88, 1.37, 0.77, 4.07 |
| | New | 25, 60, 23 | 16, 298, 14 | 799, 1,333, 1,075 | 945, 1,541, 1,677 | 2.83, 1.36, 0.80, 4.14 |

- Among slow machines, waits take about 150 ms longer without suspension. The estimate had been 730 in all.
- With a silent zone the ranges overlap. Neither build comes near the 32 and 481 ms of the earlier pair of runs. The p99 here is probably that of the failover, which both share.
- The new build's second round was slower in both the silent zone and the reference. Its cause is unknown, and the other two rounds did not repeat it.
- Names cost the frontends about 10 MB of 1,650 at this scale, which is within the spread.
