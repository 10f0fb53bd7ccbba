package core

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/test/knownissues"
)

var outsideSocket = netip.MustParseAddrPort("10.1.0.1:5000")

func (f *outsideFixture) moveServer() {
	f.Commit(tenantID, gatewaytest.PutPort(&statev1.Port{Id: tenantID + serverOffset, HostId: clientHost.ID, Generation: 2, BoundVersion: 1}, serverAddress))
}

func (f *outsideFixture) denyIngress() { f.Commit(tenantID, putServiceRule(tenantID, true)) }

func (f *outsideFixture) isFlowMarked() bool {
	return f.sendOnFlow().OpenerPortID == geneve.UnknownOpener
}

// sendOnFlow sends a datagram from the outside to the server.
func (f *outsideFixture) sendOnFlow() geneve.Header {
	sent := f.receiveInbound(packet.AppendUDP(nil, outsideSocket, netip.AddrPortFrom(publicAddress, servicePort), nil))
	return f.requireOne(slices.DeleteFunc(sent, func(m message) bool { return m.header.Control == geneve.ControlUplinkProbe })).header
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

func TestUplinkMarksAFlowWithAReportedOpenerOnlyIfThatIsDenied(t *testing.T) {
	denyEgress := func(f *outsideFixture) { f.Commit(tenantID, putEgressDenial()) }
	for name, test := range map[string]struct {
		reportFlags geneve.Flags
		deny        func(*outsideFixture)
		isMarked    bool
	}{
		"guest opened, ingress denied":   {0, (*outsideFixture).denyIngress, false},
		"guest opened, egress denied":    {0, denyEgress, true},
		"outside opened, ingress denied": {geneve.FlagReply, (*outsideFixture).denyIngress, true},
		"outside opened, egress denied":  {geneve.FlagReply, denyEgress, false},
	} {
		f := newOutsideFixture(t, 0)
		sendAfterPause := func() geneve.Header { f.now = f.now.Add(openerQuerySeconds * time.Second); return f.sendOnFlow() }
		require.Zero(t, f.sendOnFlow().Token, name)
		report := geneve.Header{Control: geneve.ControlOpenerReport, TenantID: tenantID, Flags: test.reportFlags, Token: sendAfterPause().Token}
		require.Zero(t, f.sendOnFlow().Token, "%s: a query is repeated at once", name)
		f.receive(message{address: peerGateways[0], header: geneve.Header{Control: report.Control, Token: report.Token ^ 1}})
		require.Equal(t, report.Token, sendAfterPause().Token, "%s: the report of another flow ends the queries", name)
		f.receive(message{address: peerGateways[0], header: report})
		require.Zero(t, sendAfterPause().Token, name)
		f.moveServer()
		test.deny(f)
		require.Equal(t, test.isMarked, f.isFlowMarked(), name)
	}
}

// sendOnGuestsFlow answers any query like the host of a guest that has opened the flow.
func (f *outsideFixture) sendOnGuestsFlow() {
	if token := f.sendOnFlow().Token; token != 0 {
		f.receive(message{address: peerGateways[0], header: geneve.Header{Control: geneve.ControlOpenerReport, Token: token}})
	}
}

func TestRuleOfTheOtherDirectionMarksNoFlow(t *testing.T) {
	allowIngress := func(f *outsideFixture) { f.Commit(tenantID, putServiceRule(tenantID, false)) }
	denyIngress, move := (*outsideFixture).denyIngress, (*outsideFixture).moveServer
	pause := func(f *outsideFixture) { f.now = f.now.Add(openerQuerySeconds * time.Second) }
	sendUnanswered := func(f *outsideFixture) { f.sendOnFlow() }
	send := (*outsideFixture).sendOnGuestsFlow
	for name, steps := range map[string][]func(*outsideFixture){
		"denied in a short flow":            {send, denyIngress, send, move},
		"allowed for a moment":              {denyIngress, send, allowIngress, send, denyIngress, move},
		"allowed after the host has failed": {denyIngress, send, pause, send, move, allowIngress, sendUnanswered, denyIngress},
	} {
		f := newOutsideFixture(t, 0)
		for _, step := range steps {
			step(f)
		}
		require.False(t, f.isFlowMarked(), name)
	}
}

func TestEachUplinkRemembersAnOutsideOpenerThatOnlyListens(t *testing.T) {
	sending, other := newOutsideFixture(t, 0), newOutsideFixture(t, 0)
	sending.gateway.SetUplinkStatus(sending.now, UplinkStatus{IsOpen: true, IsCurrent: true, Address: ownGateway, Peers: peerGateways[:1]})
	reply := newOutbound(serverOffset, outsideSocket.Addr(), 0)
	reply.payload = packet.AppendUDP(nil, netip.AddrPortFrom(serverAddress, servicePort), outsideSocket, nil)
	reply.header.Flags, reply.header.OpenerPortID = geneve.FlagReply, geneve.ExternalPortID
	reply.header.Service = geneve.Service{Protocol: packet.ProtocolUDP, Port: outsideSocket.Port()}
	reply.header.OpenerService = geneve.Service{Protocol: packet.ProtocolUDP, Port: servicePort}
	sending.sendOnFlow()
	other.sendOnFlow()
	var reportCount int
	for range 10 * openerQuerySeconds {
		sending.now, other.now = sending.now.Add(time.Second), other.now.Add(time.Second)
		for _, sent := range sending.receive(reply) {
			if sent.header.Control == geneve.ControlOpenerReport {
				reportCount++
				other.receive(sent)
			}
		}
	}
	require.Len(t, sending.uplink.packets, 10*openerQuerySeconds, "drops: %v", sending.getDropCounts())
	require.Equal(t, 10, reportCount)
	for _, f := range []*outsideFixture{sending, other} {
		f.denyIngress()
		f.now = f.now.Add(time.Hour) // The guest's denied packets keep its entry alive.
		f.moveServer()
		require.True(t, f.isFlowMarked())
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

func TestKnownIssueShortFlowOfADeadHostIsMarkedForTheOtherDirection(t *testing.T) {
	f := newOutsideFixture(t, 0)
	f.sendOnGuestsFlow()
	f.sendOnGuestsFlow()
	f.moveServer()
	f.denyIngress()
	isMarked := f.isFlowMarked()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.False(t, isMarked) })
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
