package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/test/knownissues"
)

// The server has the flows, and its rules now deny them. A datagram with a pin is dropped. Without the pin, the gateway
// cannot tell it from the first datagram of a new flow, which the router must get.
func TestKnownIssueMovedClientsDatagramLeavesABackendThatDeniesIt(t *testing.T) {
	f := newPairFixture(t)
	f.addDenyingServer()
	var finalAttempts []message
	for _, request := range buildBalancedPackets(0) {
		request.header.OpenerPortID = geneve.UnknownOpener
		sent := f.exchange(0, request)
		for len(sent) == 1 && sent[0].header.Balancing&geneve.Final == 0 {
			require.Equal(t, routerHost.UnderlayAddress, sent[0].address)
			sent[0].header.Refuse()
			sent = f.exchange(0, sent[0])
		}
		finalAttempts = append(finalAttempts, sent...)

		request.header.SetPin(tenantID+serverOffset, 1)
		require.Empty(t, f.exchange(0, request))
	}
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, finalAttempts, "a backend accepts a final attempt") })
}
