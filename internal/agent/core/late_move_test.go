package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/test/knownissues"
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
	deliveries := learnPortAtVersion(startVersion + 1)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Len(t, deliveries, 1) })
}
