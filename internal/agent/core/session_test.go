package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
)

func TestVersionsAreReportedOnlyWhenDurableAndNeverLowered(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	host.applyVersion(20, 5)
	require.False(t, host.HasReport())
	require.True(t, host.NeedsSave())
	host.BeginSave(new(core.Saver))
	host.applyVersion(30, 0)
	host.FinishSave()
	report := host.takeReport()
	require.Equal(t, []uint64{tenantID, 15}, report.Versions)
	require.EqualValues(t, 2, report.AcknowledgedSequence)

	host.applyVersion(31, 10)
	host.save()
	require.Equal(t, []uint64{tenantID, 30}, host.takeReport().Versions)

	host.apply(&sessionv1.Update{
		RemovedTenantIds: []uint64{tenantID},
		Versions:         []uint64{tenantID, 40, 20},
		Ports:            []*sessionv1.Port{server.BuildMessage()},
	})
	host.save()
	require.Equal(t, []uint64{tenantID, 40}, host.takeReport().Versions, "a tenant that returns starts at its slice version")
}

func TestSaveOfPreviousSessionAcknowledgesNothing(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	host.applyVersion(20, 0)
	host.BeginSave(new(core.Saver))
	hello := host.startSession(agenttest.BuildSlice(21, gateways, client))
	require.Empty(t, hello.Report.Versions)
	host.FinishSave()
	require.Zero(t, host.takeReport().AcknowledgedSequence)
}

func TestRestartedHostUsesGatewaysAndReportsNothingUntilSynchronized(t *testing.T) {
	host, _ := newOffloadedPair(t)
	host.apply(&sessionv1.Update{
		Versions:  []uint64{tenantID, 20, 5},
		Indexes:   []uint64{7, 8},
		Frontends: &sessionv1.FrontendList{Addresses: []string{"a:1"}},
	})
	host.save()
	host.restart()
	host.send(client, request)
	datagram := host.takeDatagram()
	require.Contains(t, gateways, datagram.destination)
	require.EqualValues(t, 15, datagram.header.Version)
	require.Equal(t, []string{"a:1"}, host.GetFrontendList().GetAddresses())

	host.save()
	hello := host.StartSession(nil)
	require.True(t, hello.Restarted)
	require.Equal(t, []uint64{7, 8}, hello.Indexes)
	require.Empty(t, hello.Report.Versions)
	require.Len(t, hello.Ports, 1)

	slice := agenttest.BuildSlice(50, gateways, client)
	slice.Versions[2] = 30
	host.startSession(slice)
	host.save()
	require.Empty(t, host.takeReport().Versions, "the host may have reported up to version 50 before")
	require.EqualValues(t, 20, host.Status().Tenants[0].AppliedVersion)
	host.startSession(agenttest.BuildSlice(50, gateways, client))
	host.save()
	require.Equal(t, []uint64{tenantID, 50}, host.takeReport().Versions)
	require.False(t, host.StartSession(nil).Restarted)
}

func TestRestartKeepsConnections(t *testing.T) {
	host := newHost(t, serverHostAddress, server)
	host.receive(client.BuildDecidedHeader(server, startVersion), request)
	host.save()
	host.now = time.Second
	host.restart()
	host.send(server, server.BuildUDP(53, client, 40000, 0))
	require.NotZero(t, host.takeDatagram().header.Flags&geneve.FlagReply)

	host.disk.Slice[0]++
	require.ErrorContains(t, core.NewMachine(core.Config{}).Restore(host.now, host.disk), "format version 2")
}

func TestReplaceGivesTheStateOfFreshHost(t *testing.T) {
	_, host := newOffloadedPair(t)
	host.startSession(agenttest.BuildSlice(startVersion, gateways, client))
	host.SetAttached(host.now, client.ID, true, host)
	require.Equal(t, newHost(t, serverHostAddress, client).Status(), host.Status())
}

func TestInvalidUpdateChangesNothing(t *testing.T) {
	for expectedError, edit := range map[string]func(update *sessionv1.Update){
		"sequence 5":         func(u *sessionv1.Update) { u.Sequence = 5 },
		"has 2 elements":     func(u *sessionv1.Update) { u.Versions = u.Versions[:2] },
		"lag 99":             func(u *sessionv1.Update) { u.Versions[2] = 99 },
		"slice version 9":    func(u *sessionv1.Update) { u.Versions[1] = 9 },
		"not in versions":    func(u *sessionv1.Update) { u.Ports[0].TenantId = 7 },
		"ports[0]: mac 01":   func(u *sessionv1.Update) { u.Ports[0].Mac = []byte{1} },
		"prefix 0a":          func(u *sessionv1.Update) { u.Ports[0].Addresses[0].Prefix = []byte{10} },
		"rules[0]":           func(u *sessionv1.Update) { u.Rules = []*sessionv1.DirectRule{{}} },
		"send key ID 3":      func(u *sessionv1.Update) { u.PacketKeys.SendKeyId = 3 },
		"gateways.addresses": func(u *sessionv1.Update) { u.Gateways.Addresses[1] = []byte{1} },
	} {
		host := newHost(t, clientHostAddress, client)
		expected := host.Status()
		update := agenttest.BuildSlice(20, gateways[1:], server)
		update.Sequence = 2
		edit(update)
		_, err := host.ApplyUpdate(host.now, update, host)
		require.ErrorContains(t, err, expectedError)
		require.Equal(t, expected, host.Status())
	}
}

// FuzzApplyUpdate checks that no session message makes the host panic, change on an error, lower a version, or save
// a state that it cannot load.
func FuzzApplyUpdate(f *testing.F) {
	for _, seed := range []*sessionv1.Update{
		agenttest.BuildSlice(20, gateways, client, server, otherServer),
		{Versions: []uint64{tenantID, 20, 3}, Indexes: []uint64{1, 2}},
		{
			Rules:        []*sessionv1.DirectRule{server.BuildRule(client, clientHostAddress, true)},
			RemovedRules: []*sessionv1.FlowKey{server.BuildFlowKey(client)},
		},
		{
			RemovedTenantIds: []uint64{tenantID},
			Departures: []*sessionv1.Departure{
				{PortId: server.ID, Generation: 1, NewHostAddress: netipcodec.Encode(clientHostAddress)},
			},
		},
	} {
		seed.Sequence = 3
		encoded, err := (&sessionv1.FrontendMessage{Update: seed}).MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var message sessionv1.FrontendMessage
		if message.UnmarshalVT(frame) != nil || message.Update == nil {
			return
		}
		clientHost, host := newOffloadedPair(t)
		host.receive(client.BuildDecidedHeader(server, startVersion), request)
		before := host.Status()
		if _, err := host.ApplyUpdate(host.now, message.Update, host); err != nil {
			require.Equal(t, before, host.Status())
		}
		clientHost.send(client, request)
		host.send(server, server.BuildUDP(53, client, 40000, 0))
		exchange(clientHost, host)
		host.advance(2 * time.Second)
		host.save()
		for _, tenant := range host.Status().Tenants {
			if tenant.TenantID == tenantID {
				require.GreaterOrEqual(t, tenant.AppliedVersion, uint64(startVersion))
			}
		}
		host.restart()
	})
}

// FuzzPackets checks that no guest packet and no authenticated payload makes the host panic or cross tenants.
func FuzzPackets(f *testing.F) {
	f.Add(request, uint8(geneve.ControlNone), uint8(geneve.FlagDirect|geneve.FlagConfirm))
	f.Add(buildFragmentable(1, 80, 3000), uint8(geneve.ControlNone), uint8(geneve.FlagDecided))
	f.Add(make([]byte, 43), uint8(geneve.ControlFirstHostType), uint8(0))
	f.Add(append([]byte{1}, make([]byte, 51)...), uint8(geneve.ControlFirstHostType+1), uint8(0))
	f.Fuzz(func(t *testing.T, payload []byte, control, flags uint8) {
		clientHost, serverHost := newOffloadedPair(t)
		clientHost.send(client, payload, payload)
		header := client.BuildDecidedHeader(server, startVersion)
		header.Control, header.Flags = geneve.ControlType(control), geneve.Flags(flags)
		serverHost.receive(header, payload)
		serverHost.send(server, payload)
		exchange(clientHost, serverHost)
		for _, delivery := range serverHost.takeDeliveries() {
			require.Equal(t, server.ID, delivery.portID)
		}
	})
}

func TestTombstoneOutlastsRestart(t *testing.T) {
	host := newHost(t, serverHostAddress, server)
	host.apply(&sessionv1.Update{
		RemovedTenantIds: []uint64{tenantID},
		Departures: []*sessionv1.Departure{
			{PortId: server.ID, Generation: server.Generation, Version: 12},
		},
	})
	host.save()
	host.restart()
	host.receive(client.BuildDecidedHeader(server, 11), request)
	require.EqualValues(t, 12, host.takeDatagram().header.Version)
}
