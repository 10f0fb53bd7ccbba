package host_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/network/wire"
)

func TestHostAppliesUpdateBeyondTheOrdinaryFrameSize(t *testing.T) {
	cluster := newCluster(t, 1)
	crowded := cluster.newHost(host.Observer{})
	session := cluster.startHost(crowded)
	slice := cluster.buildSlice(11, client)
	slice.Ports[0].Addresses[0].SearchDomain = strings.Repeat("a", sessionv1.MaxFrameSize)
	session.sequence++
	slice.Sequence = session.sequence
	require.NoError(t, session.WriteFrames(wire.AppendFrame(nil, &sessionv1.FrontendMessage{Update: slice})))
	session.applyUpdate(&sessionv1.Update{})
	require.Len(t, crowded.Status().Ports, 1)
}
