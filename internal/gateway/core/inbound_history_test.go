package core

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/test/knownissues"
)

func (f *outsideFixture) moveServer() {
	f.Commit(tenantID, gatewaytest.PutPort(&statev1.Port{Id: tenantID + serverOffset, HostId: clientHost.ID, Generation: 2, BoundVersion: 1}, serverAddress))
}

func (f *outsideFixture) denyIngress() { f.Commit(tenantID, putServiceRule(tenantID, true)) }

// isFlowMarked sends a datagram from the outside to the server.
func (f *outsideFixture) isFlowMarked() bool {
	sent := f.receiveInbound(packet.AppendUDP(nil, netip.MustParseAddrPort("10.1.0.1:5000"), netip.AddrPortFrom(publicAddress, servicePort), nil))
	return f.requireOne(sent).header.OpenerPortID == geneve.UnknownOpener
}

func TestUplinkMarksAFlowThatHasMovedAndLostADirection(t *testing.T) {
	move, denyIngress := (*outsideFixture).moveServer, (*outsideFixture).denyIngress
	denyEgress := func(f *outsideFixture) { f.Commit(tenantID, putEgressDenial()) }
	pause := func(f *outsideFixture) { f.now = f.now.Add(121 * time.Second) }
	send := func(f *outsideFixture) { require.False(t, f.isFlowMarked()) }
	continueFlow := func(f *outsideFixture) {
		for range 10 {
			f.now = f.now.Add(time.Minute)
			send(f)
		}
	}
	for name, test := range map[string]struct {
		steps    []func(*outsideFixture)
		isMarked bool
	}{
		"ingress denied before the move": {[]func(*outsideFixture){send, denyIngress, continueFlow, move}, true},
		"ingress denied after the move":  {[]func(*outsideFixture){send, move, send, denyIngress}, true},
		"egress denied":                  {[]func(*outsideFixture){send, denyEgress, move}, true},
		"no move":                        {[]func(*outsideFixture){send, denyIngress}, false},
		"no change of the rules":         {[]func(*outsideFixture){send, move}, false},
		"opened after the move":          {[]func(*outsideFixture){move, send, denyIngress}, false},
		"opened after the change":        {[]func(*outsideFixture){denyIngress, send, move}, false},
		"expired":                        {[]func(*outsideFixture){send, denyIngress, move, pause}, false},
	} {
		f := newOutsideFixture(t, 0)
		for _, step := range test.steps {
			step(f)
		}
		require.Equal(t, test.isMarked, f.isFlowMarked(), name)
	}
}

func TestKnownIssueRestartedUplinkForgetsARevokedFlow(t *testing.T) {
	f := newOutsideFixture(t, 0)
	require.False(t, f.isFlowMarked())
	f.denyIngress()
	f.gateway.history = inboundHistory{}
	f.moveServer()
	isMarked := f.isFlowMarked()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.True(t, isMarked) })
}

func BenchmarkInboundHistory(b *testing.B) {
	var history inboundHistory
	service := geneve.Service{Protocol: packet.ProtocolUDP, Port: servicePort}
	header, r, now := geneve.Header{Service: service, OpenerService: service}, request{}, time.Unix(1000, 0)
	for b.Loop() {
		header.OpenerService.Port++
		history.markUnknownOpener(now, &header, &r)
	}
}
