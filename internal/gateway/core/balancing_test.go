package core

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestNewVersionRestartsTheAttemptsOfASegmentWithinHalfOfItsHops(t *testing.T) {
	for _, test := range []struct {
		flags           uint8
		version         uint64
		hopCount        uint8
		expectedAttempt uint8
	}{{packet.TCPAck, 10, 1, 3}, {packet.TCPAck, 11, 1, 0}, {packet.TCPSyn, 11, 1, 3}, {packet.TCPAck, 11, geneve.MaxHopCount/2 + 1, 3}} {
		refused := job{header: geneve.Header{
			Version: 10, Destination: geneve.Binding{PortID: 7, Generation: 1}, Service: geneve.Service{Protocol: packet.ProtocolTCP, Port: 80},
			Balancing: geneve.Balanced | 2, HopCount: test.hopCount,
		}}
		refused.header.Refuse()
		refused.datagram = packet.AppendTCP(make([]byte, geneve.HeaderLength),
			netip.MustParseAddrPort("10.0.0.2:40000"), netip.MustParseAddrPort("10.0.0.100:80"), test.flags, nil)
		require.Equal(t, test.expectedAttempt, refused.readSelectorAt(test.version).Attempt, "%+v", test)
	}
}

func TestReplyWaitsForTheVersionOfItsRequestOnlyIfItIsDenied(t *testing.T) {
	f := newPairFixture(t)
	reply := newRequest(tenantID)
	reply.address, reply.header.Source = serverHost.UnderlayAddress, getBinding(serverOffset)
	reply.header.Flags, reply.header.OpenerPortID = geneve.FlagReply|geneve.FlagForwarded, tenantID+clientOffset
	reply.header.OpenerService, reply.header.Service.Port = reply.header.Service, clientPort
	reply.payload = packet.AppendUDP(nil, netip.AddrPortFrom(balancerAddress, servicePort), netip.AddrPortFrom(clientAddress, clientPort), nil)
	withoutVersion := reply
	reply.header.SetPin(0, f.State.GetTenant(tenantID).Version()+1)
	require.Empty(t, f.exchange(0, reply, withoutVersion, reply))
	f.addServer()
	require.Len(t, f.exchange(time.Millisecond), 2)

	reply.header.SetPin(0, f.State.GetTenant(tenantID).Version()+1)
	require.Equal(t, clientHost.UnderlayAddress, f.requireOne(f.exchange(0, reply)).address)
}
