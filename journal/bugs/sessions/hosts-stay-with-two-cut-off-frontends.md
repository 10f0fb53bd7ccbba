# Hosts stayed with a cut-off frontend if their standby was cut off too

**Found** by `faults-dense.yaml --duration 25s --seed 673379133 --scale 0.005`, in which two of three frontends receive nothing for 3.8 s. Boots and versions
missed their promises.

| Cause | Fix | Test |
|---|---|---|
| A host with a stale frontend only ever asked its standby. If that was stale too, it stayed for as long as the fault lasted. | Every second attempt dials a third frontend. | `TestHostLeavesCutOffFrontendWhoseStandbyIsCutOffToo` |
| A frontend that receives nothing reports staleness before it falls silent. Hosts took that for overload, and so dialed no other early. | Only the staleness that stands for load prevents that. An attempt that began for staleness dials others once the frontend is silent, and no longer waits for its next report. | `TestHostProbesCutOffFrontendThatFallsSilent`, `TestHangingAttemptIsHedgedOnceTheStaleFrontendIsSilent`, `TestSilentFrontendGetsNoTimeToReportThatItIsFresh` |
| That frontend retried its ticks at any phase, which often ended the silence before the host had noticed it. | The first retry comes after five omitted ticks at the earliest. | `TestHostWhoseReceiptsAreLostGetsNoTickUntilItHasNoticed` |
| A host dialed first the silent frontend that it had just left. | It dials that one last. | `TestSilentFrontendThatTheHostLeftIsDialedLast` |

Seconds from the fault until a change was in force on 60 hosts, three times each on four busy cores:

| Two of three frontends | Before | After |
|---|---|---|
| Cut from the other servers | Over 8 | 1.4 to 2.4, in 36 runs |
| Receive nothing | 3.8 to 4.4 | 1.0 to 1.1 |
| Paused 1.5 s apart | 1.1 to 1.3 | 0.5 to 1.1 |

Probing as soon as a frontend reports staleness would be faster. It was rejected: every election would cause a probe per host, and late answers handshakes.

A model testing the fix cut off three of four frontends, and hosts stayed for over 10 s, because only the first dial was early. Three early dials only moved
the delay to the sixth frontend. Now a host makes one early pass over all frontends, without a pause after a stale one. The delay then grows with each pass instead of
each dial, to at most 4, 16 and 30 s, so a frontend that recovers alone is found sooner too (`TestStaleFrontendAndStandbyCauseDialsOfSeveralOthers`,
`TestOnlyAStaleStandbyDelaysTheNextDial`). Hosts of frontends that are too full for standby connections still back off with each dial, because those frontends lack
the processor time for the handshakes.

**Cost.** While no controller has a quorum, each host makes one handshake with each frontend from about 0.9 s on, and later one or two a minute. By calculation
that is at most 2,000 a second for a frontend, and lasts 100 s for 200,000 hosts. It ends with the outage.
