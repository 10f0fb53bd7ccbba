# The gate after registrars, suspensions, DNS and load balancers

563cfc69 against 9e54e8eb, alternating on 32 quiet cores. All changes are measured together. Times are p99 in ms.

## Reference, scale 0.1, 30 s

All six runs were valid and passed.

| Build | Boot | Revocation | In force | Offload | Cores: controllers | Frontends | Gateways | Simulators |
|---|---|---|---|---|---|---|---|---|
| Old | 16.9, 15.4, 15.4 | 14.1, 12.3, 13.0 | 308, 275, 282 | 56, 53, 55 | 1.86, 1.74, 1.87 | 1.63, 1.63, 1.69 | 0.73, 0.66, 0.69 | 10.1, 9.4, 10.0 |
| New | 16.6, 15.7, 15.4 | 12.4, 11.9, 11.4 | 19.7, 16.7, 17.7 | 61, 57, 61 | 1.90, 1.75, 1.81 | 1.69, 1.58, 1.63 | 0.70, 0.71, 0.76 | 6.2, 5.6, 5.9 |

**Worse:** the median offload takes 3 more, probably for the registration, which is not overlapped with the rest. Peak memory is 1.2 GB against 1.05 for the controllers, 1.9 against 1.57 for the frontends,
and 0.27 against 0.23 for the gateways.

## A silent zone

Against 69302d88. All six runs passed without a violation. The machine was somewhat busy in the first three (its virtual CPUs waited for 19 to 25 s).

| Build | Boot, worst 10 s | Revocation, worst 10 s | Version, worst 10 s | Cores: controllers | Frontends | Gateways | Simulators |
|---|---|---|---|---|---|---|---|
| Old | 630, 407, 226 | 441, 312, 41 | 654, 535, 276 | 2.78, 2.83, 2.89 | 1.61, 1.37, 1.39 | 0.75, 0.75, 0.71 | 6.5, 6.5, 6.1 |
| New | 203, 49, 56 | 51, 44, 23 | 471, 409, 409 | 2.87, 2.83, 2.86 | 1.41, 1.34, 1.30 | 0.82, 0.79, 0.76 | 4.2, 4.1, 3.9 |

The worst 10 s of waits had 1,833, 918 and 960. Gateways use 5 to 9% more CPU time here.
