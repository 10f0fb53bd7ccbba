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
