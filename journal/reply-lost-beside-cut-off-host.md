# One reply was lost in a run of `faults.yaml`

**Found by** a model running fresh seeds on 32 idle cores. **Open, not traced, and without a test.**

```sh
fathom-bench run workloads/faults.yaml --scale 0.02 --seed 117636986
```

One valid run of f5389b9 lost one UDP reply at 27.8 s. Its source host had reported a new version 8 ms before, and the replies 33 ms before and after it arrived. The destination host had a partition
that excuses no loss, and one frontend and one gateway were stopped. No earlier build ran this seed, so it may be a regression.
