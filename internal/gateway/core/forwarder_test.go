package core

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestPermittedPacketGetsVersionAndDestination(t *testing.T) {
	f := newFixture(t, 0)
	version := f.Commit(tenantID)
	request := newRequest(tenantID)
	request.header.Flags = geneve.FlagDirect

	expected := request
	expected.address = serverHost.UnderlayAddress
	expected.header.Version = version
	expected.header.Destination = getBinding(serverOffset)
	expected.header.Flags = geneve.FlagDecided
	expected.header.HopCount = 1
	require.Equal(
		t, slices.Repeat([]message{expected}, 3*batchSize),
		f.receive(slices.Repeat([]message{request}, 3*batchSize)...),
	)
	require.Empty(t, f.getDropCounts())
	require.EqualValues(t, 3*batchSize*len(request.payload), f.forwarder.Counters.ForwardedBytes.Load())
}

func TestDropReasons(t *testing.T) {
	putClient := func(hostID uint64, generation uint32) *statev1.Mutation {
		return gatewaytest.PutPort(
			&statev1.Port{Id: tenantID + clientOffset, HostId: hostID, Generation: generation, BoundVersion: 2},
			clientAddress,
		)
	}
	putServer := func(hostID uint64) *statev1.Mutation {
		return gatewaytest.PutPort(&statev1.Port{Id: tenantID + serverOffset, HostId: hostID, Generation: 2}, serverAddress)
	}
	for _, test := range []struct {
		name     string
		mutation *statev1.Mutation
		edit     func(*message)
		expected packet.DropReason
	}{
		{"deleted source", gatewaytest.DeletePort(tenantID + clientOffset), nil, packet.DropSourceBinding},
		{"moved source", putClient(routerHost.ID, 2), func(m *message) { m.header.Version = 2 }, packet.DropSourceBinding},
		{"unbound source", putClient(0, 1), func(m *message) { m.header.Version = 2 }, packet.DropSourceBinding},
		{"generation issued again after a restore", putClient(routerHost.ID, 1), nil, packet.DropSourceBinding},
		{
			"source port of another tenant", nil,
			func(m *message) { m.header.Source.PortID = otherTenantID + clientOffset }, packet.DropSourceBinding,
		},
		{
			"spoofed source", nil, func(m *message) { m.payload = buildUDP(routerAddress, serverAddress) },
			packet.DropSpoofedSource,
		},
		{"deleted destination", gatewaytest.DeletePort(tenantID + serverOffset), nil, packet.DropNoDestination},
		{"unbound destination", putServer(0), nil, packet.DropDestinationUnbound},
		{"unregistered host", putServer(9 << 8), nil, packet.DropDestinationUnbound},
		{
			"deleted next hop", gatewaytest.DeletePort(tenantID + routerOffset),
			func(m *message) { m.payload = buildUDP(clientAddress, externalAddress) }, packet.DropRoute,
		},
		{"deny rule", putServiceRule(tenantID, denyAction), nil, packet.DropFirewall},
		{"other service", nil, func(m *message) { m.header.Service.Port++ }, packet.DropFirewall},
		{"hop limit", nil, func(m *message) { m.header.HopCount = geneve.MaxHopCount }, packet.DropHopLimit},
		{"truncated payload", nil, func(m *message) { m.payload = m.payload[:24] }, packet.DropMalformed},
		{
			"control message for a host", nil, func(m *message) { m.header.Control = geneve.ControlFirstHostType },
			packet.DropMisdirected,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, 0)
			request := newRequest(tenantID)
			f.createTenant(otherTenantID)
			if test.mutation != nil {
				f.Commit(tenantID, test.mutation)
			}
			if test.edit != nil {
				test.edit(&request)
			}
			require.Empty(t, f.receive(request))
			var ruleID uint64
			if test.name == "deny rule" {
				ruleID = tenantID + ruleOffset
			}
			require.Equal(
				t, map[packet.DropKey]uint64{{TenantID: tenantID, Reason: test.expected, RuleID: ruleID}: 1},
				f.getDropCounts(),
			)
		})
	}
}

func TestTenantsWithEqualAddressesGetTheirOwnVerdicts(t *testing.T) {
	f := newFixture(t, 0)
	f.createTenant(otherTenantID)
	f.Commit(otherTenantID, putServiceRule(otherTenantID, denyAction))
	sent := f.receive(newRequest(otherTenantID), newRequest(tenantID), newRequest(otherTenantID))
	require.Equal(t, getBinding(serverOffset), f.requireOne(sent).header.Destination)
	require.Equal(
		t,
		map[packet.DropKey]uint64{
			{TenantID: otherTenantID, Reason: packet.DropFirewall, RuleID: otherTenantID + ruleOffset}: 2,
		},
		f.getDropCounts(),
	)
}

func TestReplyNeedsItsOpenerAndTheOpeningRule(t *testing.T) {
	f := newFixture(t, 0)
	unmarked := newReply()
	unmarked.header.Flags = 0
	require.Equal(t, getBinding(clientOffset), f.requireOne(f.receive(newReply(), unmarked)).header.Destination)

	f.Commit(tenantID, putServiceRule(tenantID, denyAction))
	require.Empty(t, f.receive(newReply()), "the rule no longer allows the opening direction")

	f.Commit(tenantID, putServiceRule(tenantID, allowAction), gatewaytest.DeletePort(tenantID+clientOffset),
		gatewaytest.PutPort(&statev1.Port{Id: tenantID + 9<<8, HostId: clientHost.ID, Generation: 1}, clientAddress))
	require.Empty(t, f.receive(newReply()), "a new port has the opener's address")
	require.Equal(t, map[packet.DropKey]uint64{
		{TenantID: tenantID, Reason: packet.DropFirewall}:                                2,
		{TenantID: tenantID, Reason: packet.DropFirewall, RuleID: tenantID + ruleOffset}: 1,
	}, f.getDropCounts())
}

func TestReturnedFlagIsKeptOnlyForTheSameBinding(t *testing.T) {
	f := newFixture(t, 0)
	returned := newRequest(tenantID)
	returned.header.Flags = geneve.FlagReturned
	returned.header.Destination = getBinding(serverOffset)
	require.Equal(t, geneve.FlagDecided|geneve.FlagReturned, f.requireOne(f.receive(returned)).header.Flags)

	f.Commit(
		tenantID,
		gatewaytest.PutPort(&statev1.Port{Id: tenantID + serverOffset, HostId: routerHost.ID, Generation: 2}, serverAddress),
	)
	sent := f.requireOne(f.receive(returned))
	require.Equal(t, geneve.FlagDecided, sent.header.Flags)
	require.Equal(t, routerHost.UnderlayAddress, sent.address)
}

func TestRoutesAndTTL(t *testing.T) {
	f := newFixture(t, 0)
	request := newRequest(tenantID)
	request.payload = buildUDP(clientAddress, externalAddress)
	sent := f.requireOne(f.receive(request))
	require.Equal(t, getBinding(routerOffset), sent.header.Destination)
	require.Equal(t, sent.payload, f.requireOne(f.receive(sent)).payload, "a returned packet is not decremented again")

	// The next hop sends every packet back unchanged.
	looped := request
	deliveryCount := 0
	looped.header.Source = getBinding(routerOffset)
	for sent := f.receive(looped); len(sent) > 0 && deliveryCount <= packet.DefaultTTL; sent = f.receive(looped) {
		looped.payload = sent[0].payload
		deliveryCount++
	}
	require.Equal(t, packet.DefaultTTL-1, deliveryCount)
	require.Equal(t, map[packet.DropKey]uint64{{TenantID: tenantID, Reason: packet.DropTTLExpired}: 1}, f.getDropCounts())

	f.Commit(
		tenantID,
		gatewaytest.PutRoute(model.Route{
			ID:            tenantID + 9<<8,
			Prefix:        netip.PrefixFrom(externalAddress, 32),
			NextHopPortID: tenantID + serverOffset,
		}),
	)
	require.Equal(t, getBinding(serverOffset), f.requireOne(f.receive(request)).header.Destination)
}

func TestAuthenticationFollowsTheKeySet(t *testing.T) {
	f := newFixture(t, 0)
	tampered := sealMessages(newRequest(tenantID))
	tampered[0].Data[len(tampered[0].Data)-1]++
	require.Empty(t, f.receiveDatagrams(append(tampered, packet.Datagram{Data: []byte("short")})))

	f.SetKeys(2, 1)
	f.outputRing = gatewaytest.NewKeyRing(2)
	f.requireOne(f.receive(newRequest(tenantID)))
	f.SetKeys(2)
	require.Empty(t, f.receive(newRequest(tenantID)))
	require.Equal(
		t,
		map[packet.DropKey]uint64{
			{TenantID: 0, Reason: packet.DropAuthentication}: 1,
			{TenantID: 0, Reason: packet.DropMalformed}:      1,
			{TenantID: 0, Reason: packet.DropUnknownKey}:     1,
		},
		f.getDropCounts(),
	)
}

func TestGatewayWithoutKeysDropsEverything(t *testing.T) {
	f := newFixture(t, 0)
	f.State.Registry = model.NewRegistry()
	require.Empty(t, f.receive(newRequest(tenantID)))
	require.Equal(t, map[packet.DropKey]uint64{{TenantID: 0, Reason: packet.DropNotReady}: 1}, f.getDropCounts())
}

func TestOnlyAServingGatewayAnswers(t *testing.T) {
	f := newFixture(t, 0)
	probe := message{
		clientHost.UnderlayAddress,
		geneve.Header{Control: geneve.ControlGatewayProbe, Version: 7},
		[]byte("body"),
	}
	expected := probe
	expected.header.Control = geneve.ControlGatewayReply
	require.Equal(t, []message{expected, expected}, f.receive(probe, probe))

	request := newRequest(tenantID)
	request.header.Flags = geneve.FlagConfirm
	sent := f.receive(request)
	require.Len(t, sent, 2)
	require.Equal(t, geneve.ControlGatewayReply, sent[0].header.Control)
	require.Equal(t, geneve.FlagDecided, sent[1].header.Flags)

	f.gateway.SetServing(false)
	require.Equal(t, sent[1:], f.receive(probe, request))
}

func TestDropCountersAreBoundedAndKeepTotals(t *testing.T) {
	f := newFixture(t, 0)
	for id := range uint64(2 * MaxDropKeyCount) {
		f.forwarder.drops.add(id, packet.DropFirewall)
	}
	var total uint64
	for _, count := range f.getDropCounts() {
		total += count
	}
	require.EqualValues(t, 2*MaxDropKeyCount, total)
	require.Len(t, f.getDropCounts(), MaxDropKeyCount)
}

type discardOutput struct{}

func (discardOutput) Send(netip.AddrPort, []byte) {}
func (discardOutput) Flush()                      {}

func TestReceiveDoesNotAllocate(t *testing.T) {
	f := newFixture(t, 0)
	routed := newRequest(tenantID)
	denied := newRequest(tenantID)
	probe := message{header: geneve.Header{Control: geneve.ControlGatewayProbe}}
	routed.payload = buildUDP(clientAddress, externalAddress)
	routed.header.Flags = geneve.FlagConfirm
	denied.header.Service.Port++
	originals := sealMessages(newReply(), routed, denied, probe)
	datagrams := sealMessages(newReply(), routed, denied, probe)
	forwarder := f.gateway.NewForwarder(discardOutput{})
	require.Zero(t, testing.AllocsPerRun(100, func() {
		for index := range datagrams {
			copy(datagrams[index].Data, originals[index].Data)
		}
		forwarder.Receive(f.now, datagrams)
		forwarder.Poll(f.now)
	}))
	require.EqualValues(t, 2*101, forwarder.Counters.Forwarded.Load())
}

// FuzzReceive seals its input, as a host with a bug would, so that it reaches the decision.
func FuzzReceive(f *testing.F) {
	routed := newRequest(tenantID)
	future := newRequest(otherTenantID)
	probe := message{header: geneve.Header{Control: geneve.ControlVersionQuery}}
	routed.payload = buildUDP(clientAddress, externalAddress)
	for _, datagram := range sealMessages(newRequest(tenantID), newReply(), routed, future, probe) {
		f.Add(datagram.Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		input := message{address: clientHost.UnderlayAddress}
		if input.header.Decode(data) != nil {
			return
		}
		input.payload = data[geneve.HeaderLength:]
		gateway := newFixture(t, 0)
		for _, sent := range append(gateway.receive(input), gateway.advance(2*HoldTimeout)...) {
			if sent.header.Control == geneve.ControlNone {
				_, isOwnPort := gateway.State.GetTenant(input.header.TenantID).Port(sent.header.Destination.PortID)
				require.True(t, isOwnPort)
				require.GreaterOrEqual(t, sent.header.Version, input.header.Version)
			}
		}
		require.Zero(t, gateway.gateway.GetHeldCount())
	})
}
