# A moved client's UDP flow left a backend that denied it

**Found by** an independent tester. A client moved, and the rules came to deny its flow at the backend before its entries arrived. The flow reached another backend instead of being dropped.

**Cause.** The datagram had no pin, and the backend that had the flow did not get to claim it. If the rules let that backend open a flow to the client, its host got the datagram as a conditional one, and
removed the pin when it rejected that. Otherwise the gateway skipped the backend.

**Fix.** The host keeps the pin. The gateway sends the datagram to a denying backend's host without a verdict and in the form of a refusal, and that host adds the pin if it has the flow. An agent of release 5 sends it back unchanged.
A conditional verdict would have needed no change of hosts, but they deliver that if the backend is the opener.

**Tests.** `TestMovedClientsFlowStaysWithItsDenyingBackend` with real guests, `TestMovedClientsDatagramStaysWithABackendThatDeniesIt` and `TestBackendsHostTellsAGatewayWhetherItHasADeniedFlow`.

**Cost.** Two hops for each denying backend that such a datagram passes, up to four. Further ones are skipped as before.
