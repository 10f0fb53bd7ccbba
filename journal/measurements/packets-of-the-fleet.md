# The packets of the full fleet

## The questions for many machines

1. Which kinds of packets load the slowest machine's link at 200,000 hosts, and which of them grow when that machine stalls? One machine has no tunnel whose cost is per packet, and no irregular stalls.
   A cluster with three simulator machines of 3,600 hosts each rehearses the method. The full fleet then gives the baseline, before the work on delay and on the write limit.
2. With that work, do `reference.yaml` and `zone-loss-reference.yaml` pass twice in a row? Only the full fleet has 66,000 hosts that fail over at once.
