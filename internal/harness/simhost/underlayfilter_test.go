package simhost

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/geneve"
)

func TestCutDirectPassesDatagramsOfAnyGateway(t *testing.T) {
	filter := &underlayFilter{fault: &simv1.HostFault{CutDirect: true}}
	peer := netip.MustParseAddrPort("192.0.2.1:6081")
	for header, expected := range map[geneve.Header]bool{
		{}:                                     true,
		{Flags: geneve.FlagDecided}:            true,
		{Control: geneve.ControlGatewayReply}:  true,
		{Flags: geneve.FlagDirect}:             false,
		{Control: geneve.ControlFirstHostType}: false,
	} {
		datagram := agenttest.Seal(1, header, []byte{0x45})
		require.Equal(t, expected, filter.AllowInbound(peer, datagram), "%+v", header)
		require.Equal(t, expected, filter.AllowOutbound(peer, datagram), "%+v", header)
	}
}
