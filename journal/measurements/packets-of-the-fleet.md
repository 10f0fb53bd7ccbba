# The packets of the full fleet

## The questions for many machines

1. Which kinds of packets load the slowest machine's link at 200,000 hosts, and which of them grow when that machine stalls? One machine has no tunnel whose cost is per packet, and no irregular stalls.
   A cluster with three simulator machines of 3,600 hosts each rehearses the method. The full fleet then gives the baseline, before the work on delay and on the write limit.
2. With that work, do `reference.yaml` and `zone-loss-reference.yaml` pass twice in a row? Only the full fleet has 66,000 hosts that fail over at once.
3. Once they do: what is the next limit, at the 500,000 hosts and 30,000 changes/s of `region.yaml`? Its state alone exceeds one machine's memory.

## Method

An eBPF socket filter on each machine's tunnel device counted packets by direction, protocol, port, control type and TCP flags. Every 500 ms it was read together with the machine's CPU times and drop counters.

## The baseline

Commit 21253a3e: 5 controllers and 55 simulator machines of 8 cores, 45 frontends and 15 gateways of 4. [The tables of hops](where-the-time-goes.md#without-suspension-before-the-rule-on-delay) are from the same run of `reference.yaml`.

| Packets per second, in + out | Median simulator (7% stolen) | The slowest (61% stolen), mean of the run | The same, in its worst 0.5 s of each kind |
|---|---:|---:|---:|
| Tenants' packets | 8,500 | 7,600 | |
| Ticks, bundles and receipts | 36,600 | 13,900 | |
| TCP of sessions | 960 | 5,200 | 30,000 |
| Probes of gateways, and answers | 940 | 2,800 | 15,000 |
| Underlay checks | 60 | 2,000 | 8,000 |
| Hints | 90 | 260 | 13,000 |
| All | 47,200 | 33,300 | |

The last column is read from every third sample, so it is a lower bound.

- **Three quarters of a simulator's packets are ticks.** The machine uses 2.6 of its 8 cores: 1.0 in the simulator, and 1.5 in the tunnel and the kernel, or 32 µs per packet.
- **The slowest machine had about 1.8 cores.** It carried the steady load, because late hosts get fewer ticks. Each burst, first the initial load and then the start of the flows, set off TCP updates for missed ticks, probes, checks and at last 3,637 moves.
  The simulator then fell 15 s behind, while plain UDP to its machine never took over 1.9 s. So the rule on delay must also hold for a host that reads late, and not only for a slow link.
- **Every lost packet that the report lists was late, and then rightly dropped.** All 20, of 24, had an end on that machine, and a change denied each 1.1 to 16.6 s after its send. No device or socket dropped a packet in the measured time.
- **Stolen time moves between machines within minutes.** The worst one of the next run had lost under 27% in this one. Leaving out a slow machine beforehand therefore does not help.

The rehearsal, `zone-loss-reference.yaml --scale 0.054` on quiet machines, already failed. Some hosts of its busiest simulator stayed on the paused frontend for 11.9 s, so 107 waits never succeeded.

The baseline of the zone's loss at full size **is missing, by my mistake.** I fixed the fault's time in advance, and it fell into the initial load. The measured minute had no fault, and its pass decides nothing.
It did show that one host of 200,000 stayed without a session for the whole pause.
