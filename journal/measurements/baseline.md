# The baseline

The first complete version is commit `017e23b4a93017b9f4ebc22b4d160d1a402fac71`. Later versions are measured against it with a command
that must keep working on both:

```sh
make build && bin/fathom-bench run workloads/reference.yaml --scale 0.1 --duration 30s
```

Three runs on a quiet 32-core AMD EPYC VM, with 20,000 hosts, 200,000 ports and 500 changes/s, had no violation:

| Seed | Boot p50 / p99, ms | Revocation | Version | Offload | kB per host |
|---|---|---|---|---|---|
| 756212894 | 12.1 / 54.5 | 4.1 / 20.0 | 113 / 227 | 51.3 / 85.9 | 140 |
| 717359091 | 9.3 / 45.8 | 2.6 / 10.0 | 109 / 218 | 49.6 / 68.6 | 138 |
| 566041192 | 9.0 / 57.3 | 2.5 / 10.0 | 105 / 217 | 47.0 / 63.9 | 139 |

It sent version messages over TLS every 200 ms. It was already near the latency goals on one machine, so most later gains are in CPU, and in behaviour that
only the [full fleet](real-machines.md) showed. Each commit runs its own harness, whose offload probes have since become longer.
