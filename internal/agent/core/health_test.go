package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/backendhealth"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const checkedBalancerID = 0x901

// probedHost has the port server, whose guest answers each probe with result, or not at all if that is TimedOut.
type probedHost struct {
	*testHost
	result backendhealth.Reason
	probes []core.HealthProbe
}

func newCheckedBalancer(id uint64, checkPort uint32) *sessionv1.Balancer {
	return &sessionv1.Balancer{Id: id, Address: []byte{10, 0, 0, 100}, HealthCheckPort: checkPort}
}

func newProbedHost(t *testing.T, result backendhealth.Reason) *probedHost {
	h := &probedHost{testHost: &testHost{t: t, now: time.Hour, address: serverHostAddress}, result: result}
	h.Machine = core.NewMachine(core.Config{StartHealthProbe: func(probe core.HealthProbe) (backendhealth.Status, bool) {
		h.probes = append(h.probes, probe)
		return backendhealth.Status{Reason: h.result}, h.result != backendhealth.TimedOut
	}})
	h.startSession(agenttest.BuildSlice(startVersion, gateways, server))
	h.SetAttached(h.now, server.ID, true, h)
	h.setBalancers(false, newCheckedBalancer(checkedBalancerID, 80))
	return h
}

func (h *probedHost) setBalancers(isForwarding bool, balancers ...*sessionv1.Balancer) {
	message := server.BuildMessage()
	message.Balancers, message.IpForwarding = balancers, isForwarding
	h.apply(&sessionv1.Update{Versions: []uint64{tenantID, startVersion + h.sequence, 0}, Ports: []*sessionv1.Port{message}})
}

func (h *probedHost) queryHealth(header geneve.Header, relayAddress netip.AddrPort) (answer sentDatagram, reason backendhealth.Reason) {
	h.takeDatagrams()
	header.Control, header.Destination, header.OpenerPortID = geneve.ControlHealthQuery, server.Binding(), checkedBalancerID
	h.receive(header, backendhealth.Status{}.AppendTo(geneve.AppendRelayAddress(nil, relayAddress)))
	answer = h.takeDatagram()
	status, isValid := backendhealth.Decode(answer.getPayload()[geneve.RelayAddressLength:])
	require.True(h.t, isValid)
	return answer, status.Reason
}

func (h *probedHost) requireHealthAfter(duration time.Duration, expected backendhealth.Reason) {
	h.t.Helper()
	h.advance(duration)
	_, reason := h.queryHealth(geneve.Header{TenantID: tenantID}, netip.AddrPort{})
	require.Equal(h.t, expected, reason)
}

func TestHealthChangesAfterTwoEqualResults(t *testing.T) {
	h := newProbedHost(t, backendhealth.Passed)
	h.requireHealthAfter(0, backendhealth.Passed)
	for range 3 {
		h.result = backendhealth.ConnectionRefused
		h.requireHealthAfter(time.Second, backendhealth.Passed)
		h.result = backendhealth.Passed
		h.requireHealthAfter(500*time.Millisecond, backendhealth.Passed)
	}
	h.result = backendhealth.ConnectionRefused
	h.requireHealthAfter(1500*time.Millisecond, backendhealth.ConnectionRefused)
	h.result = backendhealth.BadResponse
	h.requireHealthAfter(time.Second, backendhealth.BadResponse)
	h.result = backendhealth.Passed
	h.requireHealthAfter(time.Second, backendhealth.BadResponse)
	h.requireHealthAfter(500*time.Millisecond, backendhealth.Passed)
}

func TestGuestThatHangsAfterAProbeIsUnhealthyWithinThreeSeconds(t *testing.T) {
	h := newProbedHost(t, backendhealth.Passed)
	h.requireHealthAfter(0, backendhealth.Passed)
	h.result = backendhealth.TimedOut
	h.requireHealthAfter(2600*time.Millisecond, backendhealth.TimedOut)
	for _, late := range h.probes {
		h.FinishHealthProbe(late, backendhealth.Status{Reason: backendhealth.Passed})
	}
	h.requireHealthAfter(0, backendhealth.TimedOut)
	h.probes = nil
	h.advance(time.Minute)
	require.Len(t, h.probes, 60)
}

func TestHealthOfANewGuestIsUnknownUntilOnePassOrTwoFailures(t *testing.T) {
	h := newProbedHost(t, backendhealth.ConnectionRefused)
	h.requireHealthAfter(0, backendhealth.Starting)
	h.requireHealthAfter(500*time.Millisecond, backendhealth.ConnectionRefused)
	h.SetAttached(h.now, server.ID, false, h)
	h.probes = nil
	h.requireHealthAfter(time.Minute, backendhealth.Detached)
	require.Empty(t, h.probes)

	h.result = backendhealth.TimedOut
	h.SetAttached(h.now, server.ID, true, h)
	h.requireHealthAfter(0, backendhealth.Starting)
	h.FinishHealthProbe(h.probes[0], backendhealth.Status{Reason: backendhealth.Passed})
	h.requireHealthAfter(0, backendhealth.Passed)
}

func TestEqualChecksShareTheirProbesAndSurviveOtherChanges(t *testing.T) {
	h := newProbedHost(t, backendhealth.Passed)
	h.advance(0)
	h.setBalancers(false, newCheckedBalancer(0x801, 80), newCheckedBalancer(checkedBalancerID, 80))
	h.requireHealthAfter(0, backendhealth.Passed)
	require.Len(t, h.probes, 1)
	require.Equal(t, 2, h.CountBackends(h.now)[backendhealth.StateHealthy])

	h.result = backendhealth.TimedOut
	h.setBalancers(false, newCheckedBalancer(checkedBalancerID, 81))
	h.requireHealthAfter(0, backendhealth.Starting)
	h.setBalancers(false, newCheckedBalancer(checkedBalancerID, 0))
	h.requireHealthAfter(time.Minute, backendhealth.NoCheck)
	require.Len(t, h.probes, 2)
}

func TestProbeAddresses(t *testing.T) {
	for _, test := range []struct {
		isPassthrough, isForwarding bool
		address, expected           string
	}{
		{false, false, "10.0.0.100", "10.0.0.11:80"}, {true, false, "10.0.0.100", "10.0.0.100:80"},
		{true, true, "10.0.0.100", "10.0.0.11:80"}, {true, false, "fd00::100", "10.0.0.11:80"},
	} {
		h, balancer := newProbedHost(t, backendhealth.Passed), newCheckedBalancer(checkedBalancerID, 80)
		balancer.Passthrough, balancer.Address = test.isPassthrough, netip.MustParseAddr(test.address).AsSlice()
		h.setBalancers(test.isForwarding, balancer)
		h.advance(0)
		require.Equal(t, core.HealthCheck{Source: netip.MustParseAddr("10.0.0.1"), Target: netip.MustParseAddrPort(test.expected)}, h.probes[0].HealthCheck)
	}
}

func TestHealthAnswerReturnsThroughTheRelayAndHidesOtherTenants(t *testing.T) {
	h := newProbedHost(t, backendhealth.Passed)
	h.advance(0)
	answer, reason := h.queryHealth(geneve.Header{TenantID: otherTenantID, HopCount: 1, Version: 7}, gateways[1])
	require.Equal(t, backendhealth.PortMissing, reason)
	relayAddress, _ := geneve.CutRelayAddress(answer.getPayload())
	require.Equal(t, []any{gateways[0], gateways[1], uint8(0), uint64(7)}, []any{answer.destination, relayAddress, answer.header.HopCount, answer.header.Version})
}

func TestRoutedPacketFollowsTheCheckOfTheBalancerThatItNames(t *testing.T) {
	const uncheckedBalancerID = 0xa01
	h := newProbedHost(t, backendhealth.ConnectionRefused)
	failed, unchecked := newCheckedBalancer(checkedBalancerID, 80), newCheckedBalancer(uncheckedBalancerID, 0)
	failed.Passthrough, unchecked.Passthrough = true, true
	datagram := packet.AppendUDP(nil, clientSocket, netip.MustParseAddrPort("192.168.7.1:53"), nil)
	for _, balancers := range [][]*sessionv1.Balancer{{failed, unchecked}, {unchecked, failed}} {
		h.setBalancers(true, balancers...)
		h.requireHealthAfter(2*time.Second, backendhealth.ConnectionRefused)
		for _, test := range []struct {
			token         uint32
			flags         geneve.Flags
			deliveryCount int
		}{
			{geneve.MakeBalancerToken(uncheckedBalancerID), 0, 1}, {geneve.MakeBalancerToken(checkedBalancerID), 0, 0},
			{0, 0, 0}, {geneve.MakeBalancerToken(checkedBalancerID), geneve.FlagReturned, 1},
		} {
			header := buildBalancedHeader(server, startVersion+h.sequence, 0)
			header.Service.Protocol, header.Token, header.Flags = packet.ProtocolUDP, test.token, header.Flags|geneve.FlagRouted|test.flags
			h.receive(header, datagram)
			require.Len(t, h.takeDeliveries(), test.deliveryCount, "%+v", test)
		}
	}
}
