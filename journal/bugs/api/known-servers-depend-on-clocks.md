# The list of known servers depended on wall clocks

**Found by** a model testing the operator's tools. In two cases `key rotate` did not wait for a gateway that was down, and in the first the CA's steps locked it out.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| It had renewed its certificate while its links stayed open | It was forgotten when the certificate of those links expired | Only a revocation retires a server | `TestFinalizationWaitsForAKnownServerThatIsDown` |
| Its clock was set back between two starts | The first process's stop had the later start time | A process that a controller hears now is ordered after the recorded one | `TestRunningProcessSupersedesOneWhoseClockWasAhead` |

**Cost.** A server that was retired without `certificate revoke` blocks those steps even after its certificate has expired. The error names the command.
