# Hosts stayed with a cut-off frontend if their standby was cut off too

**Found** by `faults-dense.yaml --duration 25s --seed 673379133 --scale 0.005`, in which two of three frontends receive nothing for 3.8 s. Boots and versions
missed their promises.

| Cause | Fix | Test |
|---|---|---|
| A host with a stale frontend only ever asked its standby. If that was stale too, it stayed for as long as the fault lasted. | Every second attempt dials a third frontend. | `TestHostLeavesCutOffFrontendWhoseStandbyIsCutOffToo` |
| A frontend that receives nothing reports staleness before it falls silent. Hosts took that for overload, and so dialed no other early. | Only the staleness that stands for load prevents that. An attempt that began for staleness dials others once the frontend is silent. | `TestHostProbesCutOffFrontendThatFallsSilent` |
| That frontend retried its ticks at any phase, which often ended the silence before the host had noticed it. | The first retry comes after five omitted ticks at the earliest. | `TestHostWhoseReceiptsAreLostGetsNoTickUntilItHasNoticed` |
| A host dialed first the silent frontend that it had just left. | It dials that one last. | None of its own |

Seconds from the fault until a change was in force on 60 hosts, three times each on four busy cores:

| Two of three frontends | Before | After |
|---|---|---|
| Cut from the other servers | Over 8 | 1.4 to 2.4, in 36 runs |
| Receive nothing | 3.8 to 4.4 | 1.0 to 1.1 |
| Paused 1.5 s apart | 1.1 to 1.3 | 0.5 to 1.1 |

Probing as soon as a frontend reports staleness would be faster. It was rejected: every election would cause a probe per host, and late answers handshakes.

A model testing the fix cut off three of four frontends, and hosts stayed for over 10 s, because only the first dial was early. Up to three are now
(`TestStaleFrontendAndStandbyCauseDialsOfSeveralOthers`). A host whose first five frontends are all cut off still needs tens of seconds for each further one.

**Cost.** While no controller has a quorum, hosts with a standby connection make up to three handshakes from about 0.9 s on, spread like those of standby
connections, and then one or two a minute.
