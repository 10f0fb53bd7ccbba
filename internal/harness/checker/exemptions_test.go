package checker

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

// newClusterBuilder returns the history of newBuilder in a cluster of three controllers, two frontends and two gateways.
func newClusterBuilder(t *testing.T) *builder {
	b := newBuilder(t)
	topology := &simv1.Topology{ControllerCount: 3, FrontendCount: 2, GatewayCount: 2}
	b.driver.AddEvent(&simv1.Event{Event: &simv1.Event_Topology{Topology: topology}})
	return b
}

func (b *builder) killFrom1To20Seconds(role simv1.Role, names ...string) {
	for _, name := range names {
		b.addFault(&simv1.Fault{Role: role, Kind: kill, Targets: []string{name}}, 1000, 20_000)
	}
}

func newGatewayFault(kind simv1.FaultKind, names ...string) *simv1.Fault {
	return &simv1.Fault{Role: simv1.Role_ROLE_GATEWAY, Kind: kind, Targets: names}
}

func TestStallOfGatewaysExcusesNoLoss(t *testing.T) {
	for _, names := range [][]string{{"gateway-1"}, {"gateway-1", "gateway-2"}} {
		b := newClusterBuilder(t)
		b.addFault(newGatewayFault(simv1.FaultKind_FAULT_KIND_PAUSE, names...), 1000, 1800)
		b.send(1100)
		b.send(1900)
		require.EqualValues(t, 2, b.check().ViolationCount, names)
	}
}

func TestExemptionEndsAtItsTimeLimit(t *testing.T) {
	replaceReceiver := func(b *builder) {
		b.write(acme, 2000, deletePort("db"), createPort("successor", successor, "10.0.0.11"))
		b.report(1, 2010, 2)
	}
	cutGatewayFrom := func(b *builder, peer simv1.Role, names ...string) {
		cut := &simv1.Fault{
			Role:      simv1.Role_ROLE_GATEWAY,
			Kind:      partition,
			Targets:   names,
			PeerRoles: []simv1.Role{peer},
		}
		b.addFault(cut, 1000, 20_000)
	}
	tests := []struct {
		name      string
		exemption string
		// The packets sent at excusedTimes are excused, and the one sent at violationTime is not.
		excusedTimes  []int
		violationTime int
		build         func(b *builder)
	}{
		{"boot", exemptVMNotStarted, []int{5000}, 5100, replaceReceiver},
		{"boot while one frontend and one controller are dead", exemptVMNotStarted, []int{5000}, 5100, func(b *builder) {
			b.killFrom1To20Seconds(simv1.Role_ROLE_FRONTEND, "frontend-1")
			b.killFrom1To20Seconds(simv1.Role_ROLE_CONTROLLER, "controller-1")
			replaceReceiver(b)
		}},
		{"boot while all frontends are dead", exemptVMNotStarted, []int{29_900}, 30_100, func(b *builder) {
			b.killFrom1To20Seconds(simv1.Role_ROLE_FRONTEND, "frontend-1", "frontend-2")
			replaceReceiver(b)
		}},
		{"move without a quorum", exemptVMNotStarted, []int{29_900}, 30_100, func(b *builder) {
			b.write(acme, 990, movePort("db", "host-3"))
			b.killFrom1To20Seconds(simv1.Role_ROLE_CONTROLLER, "controller-1", "controller-2")
		}},
		{"rolled-back source host", exemptHostFault, []int{6900}, 7100, func(b *builder) {
			rollback := newHostFault(1, simv1.FaultKind_FAULT_KIND_DISK_ROLLBACK, allPlanes)
			rollback.SnapshotTime = toTime(500)
			b.addFault(rollback, 1000, 2000)
		}},
		{"wiped destination host", exemptHostFault, []int{6900}, 7100, func(b *builder) {
			b.addFault(newHostFault(2, simv1.FaultKind_FAULT_KIND_DISK_WIPE, allPlanes), 1000, 2000)
		}},
		{"one dead gateway", exemptGatewayFault, []int{2400}, 2600, func(b *builder) {
			b.killFrom1To20Seconds(simv1.Role_ROLE_GATEWAY, "gateway-1")
		}},
		{"gateway paused for 1.2 s", exemptGatewayFault, []int{2100}, 2300, func(b *builder) {
			b.addFault(newGatewayFault(simv1.FaultKind_FAULT_KIND_PAUSE, "gateway-1"), 1000, 2200)
		}},
		{"starved gateway", exemptGatewayFault, []int{2400}, 2600, func(b *builder) {
			b.addFault(newGatewayFault(simv1.FaultKind_FAULT_KIND_SLOW_CPU, "gateway-1"), 1000, 20_000)
		}},
		{"host paused for 100 ms", exemptHostFault, []int{950, 1150}, 1250, func(b *builder) {
			b.addFault(newHostFault(2, simv1.FaultKind_FAULT_KIND_PAUSE, allPlanes), 1000, 1100)
		}},
		{"all gateways dead", exemptGatewayFault, []int{10_000, 20_900}, 21_100, func(b *builder) {
			b.killFrom1To20Seconds(simv1.Role_ROLE_GATEWAY, "gateway-1", "gateway-2")
		}},
		{"sparse flow through a gateway that is cut from the hosts", exemptGatewayFault, []int{5000, 8000}, 11_000, func(b *builder) {
			cutGatewayFrom(b, simv1.Role_ROLE_HOST, "gateway-1")
		}},
		{"port that was bound while all gateways were dead", exemptGatewayFault, []int{20_900}, 21_100, func(b *builder) {
			b.killFrom1To20Seconds(simv1.Role_ROLE_GATEWAY, "gateway-1", "gateway-2")
			b.write(acme, 2000, movePort("db", "host-3"))
			b.report(3, 2010, 2)
		}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			b := newClusterBuilder(t)
			test.build(b)
			for _, milliseconds := range append(test.excusedTimes, test.violationTime) {
				b.send(milliseconds)
			}
			result := b.check()
			require.Equal(t, map[string]int64{test.exemption: int64(len(test.excusedTimes))}, result.Exemptions)
			require.Len(t, result.Violations, 1)
			require.Equal(t, toTime(test.violationTime), result.Violations[0].Time)
		})
	}
}

func TestGatewaysThatAreCutOnlyFromControllersExcuseNoLoss(t *testing.T) {
	b := newClusterBuilder(t)
	b.addFault(&simv1.Fault{
		Role: simv1.Role_ROLE_GATEWAY, Kind: partition, Targets: []string{"gateway-1", "gateway-2"},
		PeerRoles: []simv1.Role{simv1.Role_ROLE_CONTROLLER},
	}, 1000, 20_000)
	b.send(1100)
	b.write(acme, 5000, movePort("db", "host-3"))
	b.report(3, 5010, 2)
	b.send(6000)
	require.EqualValues(t, 2, b.check().ViolationCount)
}

func TestConnectionFollowsAMoveBetweenHealthyHosts(t *testing.T) {
	for name, test := range map[string]struct {
		sendTime, expectedCount int
		isOldHostDead           bool
	}{
		"during the handoff": {sendTime: 5500},
		"after the handoff":  {sendTime: 6500, expectedCount: 1},
		"from a dead host":   {sendTime: 6500, isOldHostDead: true},
	} {
		b := newClusterBuilder(t)
		b.openConnection()
		b.write(acme, 3000, deleteRule("allow-internal"), createRule(&fathomv1.FirewallRule{
			Name: "allow", Direction: "ingress", Action: "allow", TargetTags: []string{"db"},
		}))
		b.write(acme, 5000, movePort("db", "host-3"))
		for _, host := range []uint32{1, 3} {
			b.report(host, 5010, 3)
		}
		if test.isOldHostDead {
			b.addFault(newHostFault(2, kill, allPlanes), 4000, 5200)
		}
		b.hosts[3].AddFlow(&simv1.Flow{
			Id: 4, Host: 3, PortId: db.PortID, SourceAddress: "10.0.0.11", DestinationAddress: "10.0.0.10",
			Protocol: simv1.Protocol_PROTOCOL_TCP, SourcePort: 8001, DestinationPort: 40000,
		})
		movedServer := db
		movedServer.Host = 3
		b.addSend(history.Send{FlowID: 4, Sender: movedServer}, test.sendTime)
		require.EqualValues(t, test.expectedCount, b.check().ViolationsByPromise[PromiseDelivery], name)
	}
}

func TestMoveLosesNoPacketWhileOneFrontendIsDead(t *testing.T) {
	b := newClusterBuilder(t)
	b.killFrom1To20Seconds(simv1.Role_ROLE_FRONTEND, "frontend-1")
	b.write(acme, 2000, movePort("db", "host-3"))
	b.addFault(newHostFault(3, kill, allPlanes), 9000, 9500)
	b.send(2001)
	result := b.check()
	require.EqualValues(t, 1, result.ViolationCount)
	require.Contains(t, result.Violations[0].Description,
		"Nearest faults: kill of frontend-1 from -1.00 s to +18.00 s; kill of host-3 from +7.00 s to +7.50 s")
}

func TestLossNamesALaterVersionThatDeniesThePacket(t *testing.T) {
	b := newClusterBuilder(t)
	b.write(acme, 2000, movePort("db", "host-3"))
	b.write(acme, 5000, deletePort("db"))
	b.send(2500)
	result := b.check()
	require.EqualValues(t, 1, result.ViolationsByPromise[PromiseDelivery])
	require.Contains(t, result.Violations[0].Description, "First later denial: version 3, invoked 2.50 s after the send")
}

func TestRefusedSendIsAViolationOnlyWhileThePortIsBound(t *testing.T) {
	b := newClusterBuilder(t)
	b.write(acme, 5000, deletePort("web"))
	b.addSend(history.Send{FlowID: 1, Sender: web, Sequence: 1, Refused: true}, 100)
	b.addSend(history.Send{FlowID: 1, Sender: web, Sequence: 2, Refused: true}, 5010)
	result := b.check()
	require.EqualValues(t, 1, result.ViolationCount)
	require.Contains(t, result.Violations[0].Description, "was refused by its host")
	require.Zero(t, result.SendCount)
}

// openConnection records a TCP connection from web to port 8001 of db, and returns functions that send on each side.
func (b *builder) openConnection() (sendFromClient, sendFromServer func(milliseconds int) history.Send) {
	b.hosts[1].AddFlow(&simv1.Flow{
		Id:                 2,
		Host:               1,
		PortId:             web.PortID,
		SourceAddress:      "10.0.0.10",
		DestinationAddress: "10.0.0.11",
		StartTime:          toTime(0),
		Protocol:           simv1.Protocol_PROTOCOL_TCP,
		SourcePort:         40000,
		DestinationPort:    8001,
		PacketsPerSecond:   1,
		Handshake:          true,
	})
	b.hosts[2].AddFlow(&simv1.Flow{
		Id: 3, Host: 2, PortId: db.PortID, SourceAddress: "10.0.0.11", DestinationAddress: "10.0.0.10",
		Protocol: simv1.Protocol_PROTOCOL_TCP, SourcePort: 8001, DestinationPort: 40000,
	})
	newSender := func(flowID uint64, sender history.Endpoint) func(int) history.Send {
		return func(milliseconds int) history.Send {
			b.sequence++
			return b.addSend(history.Send{FlowID: flowID, Sender: sender, Sequence: b.sequence}, milliseconds)
		}
	}
	sendFromClient = newSender(2, web)
	b.deliver(sendFromClient(10), db, gateway)
	return sendFromClient, newSender(3, db)
}

func TestConnectionKeepsItsOpener(t *testing.T) {
	const wipe = simv1.FaultKind_FAULT_KIND_DISK_WIPE
	allowIngress := func(tag string) change {
		return createRule(&fathomv1.FirewallRule{
			Name:       "allow",
			Direction:  "ingress",
			Action:     "allow",
			TargetTags: []string{tag},
		})
	}
	tests := []struct {
		name    string
		fault   simv1.FaultKind
		changes []change
		// isServerPacketLost selects a lost packet of the server instead of a delivered packet of the client.
		isServerPacketLost bool
		expected           map[Promise]int64
	}{
		{name: "deny rule after a crash", fault: kill, changes: []change{denyIngress("db")},
			expected: map[Promise]int64{PromiseEnforcement: 1}},
		{name: "deny rule after a lost disk", fault: wipe, changes: []change{denyIngress("db")},
			expected: map[Promise]int64{PromiseEnforcement: 1}},
		{name: "only the server may open after a crash", fault: kill,
			changes:  []change{deleteRule("allow-internal"), allowIngress("web")},
			expected: map[Promise]int64{PromiseEnforcement: 1}},
		{name: "only the server may open after a lost disk", fault: wipe,
			changes: []change{deleteRule("allow-internal"), allowIngress("web")}, expected: map[Promise]int64{}},
		{name: "server streams after a crash", fault: kill, isServerPacketLost: true,
			changes:  []change{deleteRule("allow-internal"), allowIngress("db")},
			expected: map[Promise]int64{PromiseDelivery: 1}},
		{name: "server streams after a lost disk", fault: wipe, isServerPacketLost: true,
			changes: []change{deleteRule("allow-internal"), allowIngress("db")}, expected: map[Promise]int64{}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			b := newClusterBuilder(t)
			sendFromClient, sendFromServer := b.openConnection()
			b.write(acme, 3000, test.changes...)
			for _, host := range []uint32{1, 2} {
				b.addFault(newHostFault(host, test.fault, allPlanes), 1000, 2000)
				b.report(host, 3100, 2)
			}
			if test.isServerPacketLost {
				sendFromServer(9000)
			} else {
				b.deliver(sendFromClient(9000), db, gateway)
			}
			require.Equal(t, test.expected, b.check().ViolationsByPromise)
		})
	}
}

func TestLossOfOneZoneIsAnOutageOnlyIfItCanHoldAMajority(t *testing.T) {
	for _, test := range []struct {
		// zones has one letter for each controller. The first three controllers fail.
		zones            string
		isOutageExpected bool
	}{
		{zones: "aaabbbccc"},
		{zones: "aaabbcc"},
		{zones: "aababbccc", isOutageExpected: true},
		{zones: "aaabbbb", isOutageExpected: true},
		{zones: "aaaaabc", isOutageExpected: true},
		{zones: "aaabc", isOutageExpected: true},
	} {
		topology := &simv1.Topology{ControllerCount: uint32(len(test.zones)), ControllerZones: map[string]string{}}
		for index, zone := range test.zones {
			topology.ControllerZones[strconv.Itoa(index)] = string(zone)
		}
		failure := fault{period: period{1, 2}, kind: kill, targets: []string{"0", "1", "2"}}
		require.Equal(t, test.isOutageExpected, findQuorumOutages([]fault{failure}, topology).overlap(1, 2), test.zones)
	}
}

func TestLossIsOnADirectPathOnlyIfItsNeighborsWereSentAtAboutItsTime(t *testing.T) {
	buildDelivery := func(sendTime int64) *history.Delivery {
		return &history.Delivery{Send: history.Send{Time: sendTime}, Path: history.PathDirect}
	}
	for lostTime, expected := range map[int64]bool{999: true, 1001: true, 1003: true, transitionWindow: false} {
		lost := lostPacket{Send: &history.Send{Time: lostTime}, previous: buildDelivery(1000), next: buildDelivery(1002)}
		require.Equal(t, expected, lost.wasOnDirectPath(), "sent at %d", lostTime)
	}
}
