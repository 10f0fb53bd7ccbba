# Where the time goes

`fathom-bench run --profile` writes these tables to `timing.md`. Every daemon serves its sampled hop events and its machine's counters, and the harness
joins them on its own clock.

## The question for many machines

On one machine all processes share their cores, so none is slower than the others, and a change reaches 4 frontends instead of 45. At 200,000 hosts the boot p99 is
20 times that of 20,000 hosts. Which hop takes that time, are the machines busy or waiting, and do a few slow machines make the tail? That needs the full fleet on separate machines.
