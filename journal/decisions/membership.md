# The gateway pool is soft state

## Problem

Hosts need the gateway pool, and frontends need the stable position: the minimum that the gateways have acknowledged. The first design kept the pool in
the system shard, beside the hosts, and had each shard's leader collect acknowledgements.

## Options

| Option | For | Against |
|---|---|---|
| Pool in the Raft log | One agreed list | A gateway cannot join, drain or be replaced without a quorum, which is when operators most need that. Load and lag change many times a second. A leader change loses the acknowledgements. |
| **A link from every member to every controller** | Works without a quorum; a failover loses nothing | Five times the acknowledgements (at most 200 a second per link). Controllers can disagree. |

Only the second was built. Disagreement is harmless, because the stable position is an optimization: the destination host's version check is what
enforces a report. A subscriber never lowers its stable position, and leaves a controller whose stable position stalls. Admission to the pool is a
certificate with the gateway role.

## What the first full-size run showed

One gateway's machine lost half of its CPU time to other guests of its host. It carried a quarter of its share of packets, so hosts were avoiding it part of the time. Every change of state is a
new pool for 200,000 hosts, and the hold time was a fixed 2 s. It now doubles, up to a minute, while the gateway keeps lagging.

Reading that code showed a worse case. Gateways were marked one by one, so a stall of eleven gateways out of twelve would have sent all traffic to the
twelfth. Hosts now avoid at most half of the pool for a lag below 1 s.
