# A silent link delayed failovers

**Found** by an independent tester, with real agents, after [the rule on delays](../../decisions/link-delay.md). Its author had documented the first case.

| Fault | Release 5 | With the rule | Now |
|---|---|---|---|
| The frontend, the only gateway and the controllers die | Moves after 2.1 s | 15.6 s | 2.3 s |
| The link is down for 1.8 s, while the frontend and a gateway die | Moves 0.4 to 0.8 s after its return | 3.5 to 7.8 s | 0.2 to 1.1 s |
| The same for 5.5 s | No loss after its return | Up to 2.9 s | None; moves within 0.8 s, once 2.6 s |
| All frontends and controllers, and 5 of 6 gateways die | Up to 0.5 s of loss | 5.5 s | 0.5 s |
| The same with 6 of 9 gateways | 2 s | 11 s | 2 s |

**Cause.** Only a gateway's answer ended a silence, and the host asked one gateway at a time: at once, after 0.05 and 0.85 s, and then every 4 s.

**Fix.** A host that has not heard its frontend for 1.5 s sends one datagram a second to another frontend, which echoes it. A host with packets asks up to eight gateways 50 ms apart.
After that, packets to a failed gateway, which carry no request, cause a probe every 0.4 s. A delay that the host has already seen lengthens all these intervals.

**Tried.** Probes of frontends that ignored the gaps already seen added 222 packets a second to 3,100, for 1,500 hosts in the 40 s after a jump to 4 s. Now they add 76, and none did at 2 s.
A probe for every packet exceeded the bound of `TestSuddenDelayOfTheLinkBlamesNoGateway`. A SYN as the probe was not built: kernels repeat its answer, and it would bypass the UDP queue of a starved host.

**Tests.** `TestHostWithoutGatewaysProbesItsLinkThroughAnotherFrontend`, `TestLinkProbeIsAnsweredWithoutASession`, `TestHostWithTrafficFindsTheLastGatewayWithoutAFrontend` and `TestPacketsResumeSoonAfterAnOutageOfTheLinkWithoutAFrontend`.
`TestFrontendIsBlamedOnlyAfterAGatewayHasAnswered` allowed three probes in 5 s. That now holds for an idle host, and one with traffic may ask each of the four gateways once.

**Cost.** Two new kinds of datagrams, of equal length and without authentication. A forged answer needs the probe's time in nanoseconds, and only ends the silence. Release 5 ignores both, so the first case remains until the frontends are upgraded.
An idle loop of a frontend wakes every 200 ms. A stall of 3 s on a link of 6,000 packets a second still drains; its mean rose from 3,360 to 3,510 added packets a second, in one run each.
On a starved machine of 1,500 hosts, the probes of frontends and their answers are 500 packets a second, and the sum was 5,860 against 5,530, also in one run each.
