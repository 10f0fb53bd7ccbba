# A gateway with a stalled feed blocked every wait

**Found by** a model testing the core. One of three gateways received no packet over 1,400 bytes, so one large write stalled its feed. Every wait of every tenant then timed out.

**Cause.** Waits needed each gateway that still sent reports, at any lag. A gateway that was cut off entirely blocked nothing.

**Fix.** A gateway that lags by over 1 s is listed but not awaited, like a silent one, unless all lag that much. Hosts refuse the outdated verdicts of both. A key rotation still needs every gateway.

**Test.** `TestGatewayThatReportsWithoutApplyingBlocksNoWait`.

**Cost.** `in_force` can come with a lagging gateway in `pending_gateways`.
