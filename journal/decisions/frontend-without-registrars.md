# How a frontend does without silent registrars

## The problem

A wait may have skipped a frontend by a clearance that names registrars. Until that clearance is void, the frontend can send no new direct rule, and no server can start from it.
Release 5 voided it by a registrar's answer, or by a reset in shard 0 and a read of every shard. A frontend that lost both registrars together with the controllers was [of no use](../bugs/waits/frontend-with-silent-registrars.md).

## Options

| Option | Assessment |
|---|---|
| Catch up with a gateway | A false `in_force`: a later wait can still use the old clearance. The model shows it (`MUTATION_GATEWAY_STAYS_CONFIRMED`). |
| Delete registrars | Waits among stalled frontends go from 176 to 554 ms at p99 back to over 1,200. |
| Treat the frontend as a new process that has started from a gateway | It would become unverified at any suspension by release 5. A read would end that state, but a read voids no clearance, so that controller's wait could then be false. |
| **A gateway's peer barrier exempts the frontend while its drop stays pending** | Chosen. The drop still ends in one of the two old ways once the others return. |

## Why it is safe

A wait that skips the frontend by an old clearance uses a list whose last change of a process precedes that clearance. Under such a list it needs the gateway, which it can count only before the answer.
So the answer's positions cover its version. The entry that records the barrier, the gateway's restart or its removal follows the clearance, and so voids it.
A gateway that was removed before the clearance refuses, because the request names the frontend's latest removal.

A wait of release 5 can also skip a suspended gateway, but only for hosts that have acknowledged the suspension. The frontend serves those only once it has the suspension itself, which ends the exemption.
So the change needs neither a feature version nor a new message, and works with gateways of release 5.

`spec/registrars.pml` has this as `PEER_BARRIER`, also with `SUSPENSION`, and five mutations. A move of the host fits in memory only with `SILENT_REGISTRARS`.

## Cost

The barrier counts as a start from a peer, so stopped servers become absent. A frontend that reaches shard 0 therefore tries the reset for 2 s first.
