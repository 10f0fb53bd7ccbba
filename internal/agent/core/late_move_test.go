package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
)

// A packet that is not delivered is decided again, and so is lost if a change long after its send denies it.
func TestPacketThatWaitedForAMovedPortKeepsItsVerdict(t *testing.T) {
	learnPortAtVersion := func(version uint64) []portDelivery {
		host := newHost(t, serverHostAddress)
		host.receiveDecidedAtStartVersion()
		host.apply(&sessionv1.Update{Ports: []*sessionv1.Port{server.BuildMessage()}, Versions: []uint64{tenantID, version, 0}})
		host.SetAttached(host.now, server.ID, true, host)
		return host.takeDeliveries()
	}
	require.Len(t, learnPortAtVersion(startVersion), 1)
	require.Len(t, learnPortAtVersion(startVersion+1), 1)
}

func TestHeldPacketThatMayFollowAReportIsDecidedAgain(t *testing.T) {
	requireReturn := func(host *testHost) {
		host.SetAttached(host.now, server.ID, true, host)
		require.Empty(t, host.takeDeliveries())
		require.EqualValues(t, startVersion+1, host.takeDatagram().header.Version)
	}
	unattached := newHost(t, serverHostAddress)
	unattached.apply(&sessionv1.Update{Ports: []*sessionv1.Port{server.BuildMessage()}, Versions: []uint64{tenantID, startVersion + 1, 0}})
	unattached.receiveDecidedAtStartVersion()
	requireReturn(unattached)

	restarted := newHost(t, serverHostAddress)
	restarted.save()
	restarted.restart()
	restarted.receiveDecidedAtStartVersion()
	restarted.startSession(agenttest.BuildSlice(startVersion+1, gateways, server))
	requireReturn(restarted)
}
