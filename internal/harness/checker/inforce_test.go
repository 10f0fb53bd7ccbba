package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

func (b *builder) attach(host uint32, milliseconds int, boundVersion uint64) {
	b.hosts[host].AddEvent(&simv1.Event{Event: &simv1.Event_PortAttachment{PortAttachment: &simv1.PortAttachment{
		TenantId: acme, Host: host, BoundVersion: boundVersion, Time: toTime(milliseconds),
	}}})
}

// removeDB records that host-2 ran db until endMilliseconds, and then had a session from sessionMilliseconds.
func (b *builder) removeDB(endMilliseconds, sessionMilliseconds int) {
	b.hosts[2].AddEvent(&simv1.Event{Event: &simv1.Event_PortRemoval{PortRemoval: &simv1.PortRemoval{
		TenantId: acme, Host: 2, PortId: db.PortID, BoundVersion: 1, HasOtherPorts: true,
		StartTime: toTime(0), EndTime: toTime(endMilliseconds), SessionStartTime: toTime(sessionMilliseconds),
	}}})
}

func (b *builder) confirmFence(host uint32, milliseconds int) {
	b.driver.AddEvent(&simv1.Event{Event: &simv1.Event_FenceConfirmation{FenceConfirmation: &simv1.FenceConfirmation{
		Host: host, ReturnTime: toTime(milliseconds),
	}}})
}

func TestInForceNeedsOnlyTheHostsOfChangedPorts(t *testing.T) {
	const notRunning = "host-3 did not run port 2"
	const stillRunning = "host-2, whose session had no fault, ran port 2"
	for name, test := range map[string]struct {
		// record follows the move of db to host-3 at 100 ms, which is in force at 300 ms.
		record   func(b *builder)
		expected string
	}{
		"the new host never attaches":   {func(*builder) {}, notRunning},
		"the new host attaches late":    {func(b *builder) { b.attach(3, 301, 2) }, notRunning},
		"the new host is dead":          {func(b *builder) { b.addFault(newHostFault(3, kill, allPlanes), 0, 900) }, notRunning},
		"the new host attaches in time": {func(b *builder) { b.attach(3, 299, 2) }, ""},
		"the new host has reported":     {func(b *builder) { b.report(3, 299, 2) }, ""},
		"the port has left again":       {func(b *builder) { b.write(acme, 200, deletePort("db")) }, ""},
		"the port has only a new rule":  {func(b *builder) { b.write(acme, 200, denyIngress("db")) }, notRunning},
		"the old host removes in time":  {func(b *builder) { b.attach(3, 110, 2); b.removeDB(299, 0) }, ""},
		"the old host removes late":     {func(b *builder) { b.attach(3, 110, 2); b.removeDB(301, 0) }, stillRunning},
		"the old host changes sessions": {func(b *builder) { b.attach(3, 110, 2); b.removeDB(400, 350) }, ""},
		"the old host removes 4 s late": {func(b *builder) { b.attach(3, 110, 2); b.removeDB(4300, 0) }, stillRunning},
		"the simulator also attaches late": {func(b *builder) {
			b.attach(3, 110, 2)
			b.removeDB(4300, 0)
			b.write(acme, 150, movePort("web", "host-2"))
			b.attach(2, 4300, 3)
		}, ""},
		"the old host is paused": {func(b *builder) {
			b.attach(3, 110, 2)
			b.removeDB(900, 0)
			b.addFault(newHostFault(2, simv1.FaultKind_FAULT_KIND_PAUSE, allPlanes), 0, 900)
		}, ""},
	} {
		b := newBuilder(t)
		b.write(acme, 100, movePort("db", "host-3"))
		b.wait(300, 2)
		test.record(b)
		requireViolation(t, b.check(), test.expected, name)
	}
}

// requireViolation requires one violation whose description contains expected, or none if that is empty.
func requireViolation(t *testing.T, result *Result, expected, name string) {
	t.Helper()
	if expected == "" {
		require.Empty(t, result.Violations, name)
		return
	}
	require.Len(t, result.Violations, 1, name)
	require.Contains(t, result.Violations[0].Description, expected, name)
}

func TestConfirmedFenceEndsAHostsPortsAndPackets(t *testing.T) {
	const expected = "was confirmed at"
	killHost := func(b *builder, host uint32) { b.addFault(newHostFault(host, kill, allPlanes), 200, 200_000) }
	for name, test := range map[string]struct {
		// The fence of host is confirmed at 300 ms.
		host     uint32
		record   func(b *builder)
		expected string
	}{
		"port removed before":  {2, func(b *builder) { b.removeDB(299, 0) }, ""},
		"port removed after":   {2, func(b *builder) { b.removeDB(301, 0) }, expected},
		"port never removed":   {2, func(*builder) {}, "never removed port 2"},
		"host is shut down":    {2, func(b *builder) { killHost(b, 2) }, ""},
		"packet before":        {2, func(b *builder) { b.removeDB(299, 0); b.deliver(b.send(297), db, direct) }, ""},
		"packet to the host":   {2, func(b *builder) { b.removeDB(299, 0); b.deliver(b.send(300), db, direct) }, expected},
		"packet from the host": {1, func(b *builder) { killHost(b, 1); b.deliver(b.send(301), db, direct) }, expected},
		"packet still in flight": {1, func(b *builder) {
			killHost(b, 1)
			b.hosts[2].AddDelivery(history.Delivery{Send: b.send(199), Time: toTime(305), Receiver: db})
		}, ""},
	} {
		b := newBuilder(t)
		b.hosts[2].AddEvent(&simv1.Event{Event: &simv1.Event_PortRemoval{PortRemoval: &simv1.PortRemoval{
			TenantId: other, Host: 2, PortId: foreign.PortID, BoundVersion: 1, StartTime: toTime(0), EndTime: toTime(250),
		}}})
		b.confirmFence(test.host, 300)
		test.record(b)
		requireViolation(t, b.check(), test.expected, name)
	}
}

func TestLateWaitHasACauseOnlyIfAFaultCanBlockIt(t *testing.T) {
	killHosts := func(b *builder, hosts ...uint32) {
		for _, host := range hosts {
			b.addFault(newHostFault(host, kill, allPlanes), 10_000, 90_000)
		}
	}
	addServerFault := func(b *builder, role simv1.Role, kind simv1.FaultKind, startMilliseconds int) {
		b.addFault(&simv1.Fault{Role: role, Kind: kind, Targets: []string{"server"}}, startMilliseconds, startMilliseconds+1000)
	}
	fenceHost2 := func(b *builder) {
		b.addFault(newHostFault(2, simv1.FaultKind_FAULT_KIND_FENCE, allPlanes), 10_000, 200_000)
	}
	const pause = simv1.FaultKind_FAULT_KIND_PAUSE
	for name, test := range map[string]struct {
		// The change is written at 40 s, and its wait fails at 45 s.
		change            change
		addFaults         func(b *builder)
		isPreviousRelease bool
		expected          WaitCause
	}{
		"no fault":             {change: denyIngress("db"), addFaults: func(*builder) {}, expected: CauseUnjustified},
		"one dead host":        {change: denyIngress("db"), addFaults: func(b *builder) { killHosts(b, 2) }, expected: CauseUnjustified},
		"evacuated dead host":  {change: deletePort("db"), addFaults: func(b *builder) { killHosts(b, 2) }, expected: CauseUnjustified},
		"port on a dead host":  {change: movePort("db", "host-3"), addFaults: func(b *builder) { killHosts(b, 3) }, expected: CauseChangedPort},
		"both ends of a flow":  {change: denyIngress("db"), addFaults: func(b *builder) { killHosts(b, 1, 2) }, expected: CauseStalePair},
		"hosts without a flow": {change: denyIngress("db"), addFaults: func(b *builder) { killHosts(b, 1, 3) }, expected: CauseUnjustified},
		"host that is cut off": {change: denyIngress("db"), expected: CauseUnjustified, addFaults: func(b *builder) {
			b.addFault(newHostFault(2, partition, simv1.Plane_PLANE_CONTROL), 10_000, 90_000)
		}},
		"host that can still open a session": {change: denyIngress("db"), expected: CauseUntrackedHost, addFaults: func(b *builder) {
			cut := newHostFault(2, partition, simv1.Plane_PLANE_CONTROL)
			cut.IsOneWay = true
			b.addFault(cut, 10_000, 90_000)
		}},
		"previous release": {
			change: denyIngress("db"), addFaults: func(b *builder) { killHosts(b, 2) }, isPreviousRelease: true,
			expected: CausePreviousRelease,
		},
		"paused gateway": {change: denyIngress("db"), expected: CauseServerFault, addFaults: func(b *builder) {
			addServerFault(b, simv1.Role_ROLE_GATEWAY, pause, 40_000)
		}},
		"dead host and a paused gateway": {change: denyIngress("db"), expected: CauseUntrackedHost, addFaults: func(b *builder) {
			killHosts(b, 2)
			addServerFault(b, simv1.Role_ROLE_GATEWAY, pause, 40_000)
		}},
		"dead host and an earlier pause": {change: denyIngress("db"), expected: CauseUnjustified, addFaults: func(b *builder) {
			killHosts(b, 2)
			addServerFault(b, simv1.Role_ROLE_FRONTEND, pause, 20_000)
		}},
		"dead host misses a baseline": {change: denyIngress("db"), expected: CauseUntrackedHost, addFaults: func(b *builder) {
			killHosts(b, 2)
			addServerFault(b, simv1.Role_ROLE_FRONTEND, kill, 20_000)
		}},
		"dead host misses a removal": {change: denyIngress("db"), expected: CauseUntrackedHost, addFaults: func(b *builder) {
			killHosts(b, 2)
			b.addFault(&simv1.Fault{Role: simv1.Role_ROLE_GATEWAY, Kind: pause, IsRemoved: true}, 20_000, 21_000)
		}},
		"host dies after a baseline": {change: denyIngress("db"), expected: CauseUnjustified, addFaults: func(b *builder) {
			killHosts(b, 2)
			addServerFault(b, simv1.Role_ROLE_FRONTEND, kill, 1000)
		}},
		"unconfirmed fence": {change: deletePort("db"), addFaults: fenceHost2, expected: CauseFence},
		"confirmed fence without ports": {change: deletePort("db"), expected: CauseUnjustified, addFaults: func(b *builder) {
			fenceHost2(b)
			b.confirmFence(2, 11_000)
		}},
	} {
		b := newBuilderWithFeatureVersion(t, firstSettlingVersion)
		topology := &simv1.Topology{ControllerCount: 3, FrontendCount: 2, GatewayCount: 2, FeatureVersion: firstSettlingVersion}
		if test.isPreviousRelease {
			topology.FeatureVersion--
		}
		b.driver.AddEvent(&simv1.Event{Event: &simv1.Event_Topology{Topology: topology}})
		test.addFaults(b)
		b.write(acme, 40_000, test.change)
		for _, timeout := range []time.Duration{time.Second, 5 * time.Second} {
			b.driver.AddEvent(&simv1.Event{Event: &simv1.Event_Wait{Wait: &simv1.Wait{
				InvokeTime: toTime(40_010), ReturnTime: toTime(40_010) + int64(timeout), Timeout: int64(timeout),
				TenantId: acme, Version: 2, PendingHostCount: 3,
			}}})
		}
		var causes []WaitCause
		b.options.VisitLateWait = func(_, _ uint64, cause WaitCause) { causes = append(causes, cause) }
		b.check()
		require.Equal(t, []WaitCause{test.expected}, causes, name)
	}
}

func TestLateRemovalIsExcusedOnlyByAMeasuredDelayOnItsSimulator(t *testing.T) {
	for name, test := range map[string]struct {
		// Another tenant's port boots on host between the two times.
		host                  uint32
		writeTime, attachTime int
		expected              string
	}{
		"slow simulator":    {2, 4500, 4900, ""},
		"quick boot":        {2, 4500, 4700, "whose session had no fault"},
		"earlier delay":     {2, 3000, 3900, "whose session had no fault"},
		"later delay":       {2, 5100, 5900, "whose session had no fault"},
		"another simulator": {3, 4500, 4900, "whose session had no fault"},
	} {
		b := newBuilder(t)
		b.write(other, test.writeTime, createPort("new", history.Endpoint{PortID: 9, Host: test.host}, "10.0.0.12"))
		b.hosts[test.host].AddEvent(&simv1.Event{Event: &simv1.Event_PortAttachment{PortAttachment: &simv1.PortAttachment{
			TenantId: other, Host: test.host, BoundVersion: 2, Time: toTime(test.attachTime),
		}}})
		for _, host := range []uint32{2, 3} {
			b.hosts[host].AddReports(history.Report{Time: toTime(6000), TenantID: other, Version: 2, Host: host})
		}
		b.write(acme, 5000, deletePort("db"))
		b.wait(5010, 2)
		b.removeDB(5050, 0)
		requireViolation(t, b.check(), test.expected, name)
	}
}
