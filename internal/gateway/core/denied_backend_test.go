package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/network/geneve"
)

// The rules deny the client at the server. Without its pin, a datagram of the server's flow looks like one of a new flow, which
// the router must get.
func TestMovedClientsDatagramStaysWithABackendThatDeniesIt(t *testing.T) {
	for _, hasFlows := range []bool{true, false} {
		f := newPairFixture(t)
		f.addDenyingServer()
		// Otherwise the datagram may be a reply to the server, whose host gets it as a conditional one.
		f.Commit(tenantID, gatewaytest.PutRule(&statev1.Rule{
			Id: tenantID + 8<<8, Egress: true, Deny: true, TargetTagIds: []uint32{watchedTagID + 1},
		}))
		var finalAttempts []message
		for _, request := range buildBalancedPackets(0) {
			request.header.OpenerPortID, request.header.OpenerService = geneve.UnknownOpener, request.header.Service
			sent := f.exchange(0, request)
			for len(sent) == 1 && sent[0].header.Balancing&geneve.Final == 0 {
				if header := &sent[0].header; sent[0].address == routerHost.UnderlayAddress {
					header.Refuse()
				} else {
					require.Zero(t, header.Flags&geneve.VerdictFlags, "the server's host must not deliver the datagram")
					require.True(t, header.HopCount > 0 && header.AddHop())
					if hasFlows {
						header.Balancing = geneve.Balanced | geneve.Pinned
					}
				}
				sent = f.exchange(0, sent[0])
			}
			finalAttempts = append(finalAttempts, sent...)
		}
		if hasFlows {
			require.Empty(t, finalAttempts)
			continue
		}
		require.NotEmpty(t, finalAttempts)
		for _, attempt := range finalAttempts {
			require.Equal(t, routerHost.UnderlayAddress, attempt.address)
		}
	}
}
