# A gateway does not start from positions in shared memory yet

## The proposal

A gateway cannot restart beside a lone controller. A reviewer showed that this is not impossible after a crash of the process: the gateway can write its positions to `/dev/shm` before each publication,
and its successor is verified once its replica covers them. A prototype passed the scenario.

## Why it is not built

The file is only valid if no other process of that gateway has published since. The following was reasoned, and neither modelled nor run.

| A process in between | Remedy |
|---|---|
| One of this release on the same machine | It deletes the file at its start, and writes one only while it is verified. |
| One of release 5, after a rollback | Write the file only from feature version 6, when that release can no longer run. |
| One on another machine or in another container, with the same name and address | **None found that is small.** |

In the last case the gateway crashes on machine A, and runs on B with a copy of its credentials. A wait counts it there. It then crashes on B and starts on A, beside a controller that was cut off before it ran on B.
A's file, credentials and source all agree, and are all stale. No removal has happened, so no host can refute the start, and the gateway would undo a version that is in force.
Today that start is refused. A process ID in the credentials directory helps only if the directory moves with the gateway.

A sound version probably makes each start without the predecessor's file a removal, whose stamp the hosts then present. That costs a baseline for every reboot of a gateway, and needs a model.
A false `in_force` is worse than the bug, so the bug stays open, with `TestKnownIssueGatewayCannotRestartFromALoneController`.
