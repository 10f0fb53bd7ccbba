# The gate after the rule on delay and the new write limit

03af52c4 against a83be09b, alternating on 32 EPYC cores, with fresh seeds. The new build's six runs were valid and passed. So were the old one's, except that its third reference run was invalid. Times are p99 in ms, in the order of the runs.
The virtual CPUs waited for 152, 18 and 173 s in the old build's rounds of about 115 s, and for 222, 43 and 5 s in the new one's. The rounds above 100 s were on a busy machine, and decide nothing about latency.

| Workload | Build | Boot | Revocation | In force | Worst 10 s: boot | In force | Cores: controllers, frontends, gateways, simulators (medians) |
|---|---|---|---|---|---|---|---|
| `reference.yaml --scale 0.1 --duration 30s` | Old | 18.6, 16.9, 108 | 13.1, 13.3, 81 | 20.7, 20.2, 210 | 20, 18, 147 | 23, 22, 276 | 1.95, 1.38, 0.80, 6.16 |
| | New | 55, 17.1, 19.5 | 37, 12.8, 14.1 | 66, 18.4, 22.8 | 72, 21, 32 | 76, 20, 30 | 1.90, 1.31, 0.75, 5.99 |
| `silent-zone.yaml` | Old | 52, 24, 42 | 43, 17, 26 | never, 1,610, 994 | 82, 99, 438 | never, 2,429, 1,393 | 2.93, 1.54, 0.80, 4.41 |
| | New | 29, 52, 32 | 16, 35, 20 | 1,201, 1,165, 864 | 67, 106, 322 | 1,555, 1,473, 1,360 | 2.93, 1.51, 0.80, 4.34 |

- On a quiet machine the reference shows no difference beyond the spread.
- In the old build's first silent zone, 78 of 800 waits never succeeded, which its verdict did not count. No wait of the new build took over 2 s. The goal of 600 ms for the worst 10 s is missed.
- An earlier series, at 7b0afa4d, also offered 80,000 changes/s with `region.yaml --scale 0.008 --duration 15s`. In its two quiet pairs the old build saved 70,552 and 65,080 a second, and the new one 66,941 and 71,319. Those runs fill the machine, and are invalid.
