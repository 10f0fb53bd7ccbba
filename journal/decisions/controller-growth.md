# Controllers did not level off in the soak

A model's [independent check](../measurements/third-independent-check.md) saw a controller's memory, disk and open files grow for 30 minutes. That run had too few writes to fill the logs.

A run with 10.8 million writes found no leak, so nothing was changed. Three controllers took 5,000 writes/s for 36 minutes without a failure. 240 writers created and deleted ports on
10 simulated hosts, and replaced their tenants every 10 to 33 s.

| Minute | Resident, MiB | Open files | Raft data, MiB | Audit store, MiB |
|---:|---:|---:|---:|---:|
| 1 | 250 | 37 | 128 | 81 |
| 5 | 622 | 56 | 271 | 140 |
| 10 | 717 | 53 | 270 | 219 |
| 20 | 736 | 51 | 262 | 378 |
| 36 | 734 | 40 | 253 | 627 |

From minute 9 on, all three stayed between 692 and 737 MiB, with at most 58 open files. The audit store grows by 55 bytes per write until its documented limit.
The run had no faults, packets or large tenant, so it does not replace a run of `soak`.

## Runs of `soak`

| Build and arguments | Valid | A controller in each third | Verdict |
|---|---|---|---|
| e1feb43, `--scale 0.01 --duration 630s --change-rate 8000 --seed 616692046`, 32 idle cores, 5.1 million writes | Yes | 622, 870, 901 MB resident, which counts as level; 285, 416, 496 MB of disk, which does not | One lost packet. The largest tenant had a boot p99 of 1,298 ms and an infinite revocation p99. |
| b8fcfed, `--scale 0.001 --change-rate 1000 --seed 990790342`, 60 minutes on two shared cores | No | 354, 597, 686 MB resident; 175, 291, 353 MB of disk; 66, 82, 92 files | Two lost packets, and missed latency promises |

The disk's growth is about that of the audit store. The first run's packet was a flow's first, 4.5 s after a gateway's kill and 2.8 s after a frontend's stop. It was not traced,
but fits [these causes](../bugs/packets/packets-lost-to-a-drained-gateway.md).

With their first three fixes, a valid repeat of that run on 14 idle cores lost no packet and met the boot promise. Its one infinite revocation has the signature of
[an error of the measurement](../bugs/tests/revocation-probe-of-a-paused-host.md).
