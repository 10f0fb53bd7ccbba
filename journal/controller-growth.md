# Controllers did not level off in the soak

A model's [independent check](third-independent-check.md) saw a controller's memory, disk and open files grow for 30 minutes. That run had too few writes to fill the logs.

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
The run had no faults, packets or large tenant, so it does not replace a valid run of `soak`.
