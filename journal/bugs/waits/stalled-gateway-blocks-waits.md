# A gateway with a stalled feed blocked every wait

**Found by** a model testing the core. One of three gateways received no packet over 1,400 bytes, so one large write stalled its feed. Every wait of every tenant then timed out.

**Cause.** Waits needed each gateway that still sent reports, at any lag. A gateway that was cut off entirely blocked nothing.

**Fix.** A gateway that lags by over 1 s is listed but not awaited, like a silent one, if hosts have been told to avoid it. Hosts refuse the outdated verdicts of both. A key rotation still needs every gateway.

The first version left out every gateway that lagged, unless all did. A model reviewing it showed that hosts keep using some of those, so that a new VM could be unreachable after its wait.

**Test.** `TestGatewayThatReportsWithoutApplyingBlocksNoWait`.

**Cost.** `in_force` can come with a lagging gateway in `pending_gateways`.

**Can that make `in_force` false?** A second model read the paths. Every awaited host stamps its version on what it sends, which a lagging gateway holds, and returns
what was decided below its version. So a packet with one awaited end follows the version, whichever gateway it takes. That leaves packets between
[fenced hosts](fence-query-outlasts-wait.md), as beside a silent gateway.
