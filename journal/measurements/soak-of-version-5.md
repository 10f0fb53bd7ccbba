# A soak of version 5

`soak.yaml --scale 0.01 --change-rate 3000` ran on f9d394ee for 30 minutes, with seed 255248519, on 8 cores of a machine whose load was about 50 on 32 cores.
It had 5.4 million writes, 224,021 waits and 1,468 faults. **It was invalid,** with 2.5% of the packets sent late, **and it failed.**

No write was lost, no packet crossed tenants or passed a rule in force, and no packet was lost in a change of its path. But 818 packets were lost without an exemption, and 23,463 writes were refused as overload.
The report lists 20 of those packets. All were sent from 185 to 195 s, while the simulators sent nothing for some probes, so the machine probably stalled. The others were not examined.
The p99 of boots was 1,492 ms, against a promise of 1,000.

| Largest process | Thirds of the run | Levels off |
|---|---|---|
| Controller, resident MB | 656, 824, 837 | Yes |
| Frontend, resident MB | 203, 245, 251 | Yes |
| Gateway, resident MB | 76, 78, 79 | Yes |
| Simulator, resident MB | 190, 202, 213 | Yes |
| Controller, disk MB | 302, 438, 524 | **No** |
| Controller, open files | 89, 116, 131 | **No** |

Goroutines, and the other roles' disks and open files, level off. The controller's disk grew by 50 to 75 bytes per write. That fits the [audit store](../decisions/audit-store.md), which keeps every record up to
64 GiB, in a growing number of files. The data directories were not kept, so that cause is not confirmed.
