# One seed of `faults.yaml` loses packets without an exemption

**Found by** a model running fresh seeds on 32 uncontended cores. **Open.**

```sh
fathom-bench run workloads/faults.yaml --scale 0.02 --duration 120s --seed 5520917
```

0e6caa5 lost 33 and 25 packets in two valid runs, and a2b6ac0 lost 37 in one. Nearly all that were listed were sent within half a second from 108.7 s on, between many different hosts.

**Cause.** Not traced. The log has the kill of a gateway at 113.7 s on its own clock, which includes the setup, while a frontend and a controller return from faults.

No fix was tried, and no test shows it.
