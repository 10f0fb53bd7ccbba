# No gateway is suspended

## The problem

Release 5 [suspended](waits-past-stalled-servers.md) silent and slow gateways, so that waits could skip them. That made forwarding without a controller conditional, and
[could stop all gateway traffic](../bugs/waits/suspension-stops-forwarding.md).

## Why no repair works

Take a gateway and a host that a wait may both skip. They see the same whether nothing was written, or a revocation has come into force. In the first case they must forward, and in the second they must not.
Each repair that was considered (a proof of return, counting returning gateways, a read of shard 0 after a start from a peer) mends one scenario and leaves that one.

So waits need every gateway again, or else every host's report. In release 5's measurements, the p99 of a wait was 695 to 732 ms among slow machines without suspension and 288 to 720 with it.
With a silent zone it was 481 and 32. [The gate](../measurements/gate-without-suspension.md) has the cost as measured after the deletion.

## Suspensions by release 5

Its controllers can propose one until the last of them is upgraded, and its logs and snapshots contain them. A wait of that release may have skipped the gateway, so the gateway can be behind a version that is in force.

| Option | Assessment |
|---|---|
| Ignore the field | A false `in_force`: hosts would use the stale gateway. |
| Remove a suspended gateway from the list | The least code. But the baseline makes every dead host block its tenants' waits, and under controllers that were rolled back a new gateway would never return. |
| **Keep the return** | Chosen. The new leader begins it at once. Pools omit the gateway until it has read every shard. No order of roles is needed. |

What remains is how the entry is applied (`catalog/suspensions.go`), its end (`fleet/suspensions.go`), the servers' part (`listing/suspension.go`), and one condition of the pool.
New frontends do not ask hosts to acknowledge a suspension, so a wait of release 5 beside them is slower.

A suspension used to void the start from a peer of any server. Only frontends need that, because every gateway that a wait counts has saved the suspension.
`spec/suspension.pml` of commit 03af52c4 has no violation with that change, in 902,778 states.
