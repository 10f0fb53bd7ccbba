package checker

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

const (
	gateway = history.PathGateway
	direct  = history.PathDirect

	kill      = simv1.FaultKind_FAULT_KIND_KILL
	partition = simv1.FaultKind_FAULT_KIND_PARTITION
	allPlanes = simv1.Plane_PLANE_UNSPECIFIED
)

// successor takes the address of db on another host.
var successor = history.Endpoint{TenantID: acme, PortID: 4, Host: 3}

// rollBackHost1 makes host-1 report version 2, which denies flow 1, and then restart from a disk saved
// at snapshotMilliseconds.
func rollBackHost1(b *builder, snapshotMilliseconds int) {
	b.write(acme, 100, denyIngress("db"))
	b.report(1, 200, 2)
	rollback := newHostFault(1, simv1.FaultKind_FAULT_KIND_DISK_ROLLBACK, allPlanes)
	rollback.SnapshotTime = toTime(snapshotMilliseconds)
	b.addFault(rollback, 1000, 2000)
}

// skewHost2 puts the clock of host-2 50 ms behind, and makes it report version 2, which denies flow 1, at 200 ms.
func skewHost2(b *builder) {
	b.offsets[2] = int64(-50 * time.Millisecond)
	b.driver.AddClockSample(&simv1.ClockSample{
		Source: "simhost-2",
		Time:   toTime(0),
		Offset: int64(-52 * time.Millisecond),
		Error:  int64(3 * time.Millisecond),
	})
	b.write(acme, 100, denyIngress("db"))
	b.report(2, 200, 2)
}

func TestPlantedViolationIsFound(t *testing.T) {
	tests := []struct {
		name        string
		promise     Promise
		description string
		plant       func(b *builder)
	}{
		{"stale read", PromiseDurability, "not linearizable: the write of version 2", func(b *builder) {
			b.write(acme, 100, denyIngress("db"))
			b.read(200, &simv1.Read{Version: 1})
		}},
		{"stale read far behind", PromiseDurability, "not linearizable", func(b *builder) {
			for index := range 3 * segmentLength {
				b.write(acme, 100+10*index, denyIngress(fmt.Sprint("tag-", index)))
			}
			b.read(50_000, &simv1.Read{Version: 1})
		}},
		{"stale read among reads that an outage held", PromiseDurability, "not linearizable", func(b *builder) {
			for index := range 200 {
				b.driver.AddRead(&simv1.Read{
					InvokeTime: toTime(index),
					ReturnTime: toTime(5000),
					TenantId:   acme,
					Version:    1,
				})
			}
			b.write(acme, 300, denyIngress("db"))
			b.read(400, &simv1.Read{Version: 1})
		}},
		{"version issued twice", PromiseDurability, "repeats a version", func(b *builder) {
			b.write(acme, 100, denyIngress("db"))
			b.driver.AddWrite(buildWrite(acme, 2, 200, denyIngress("web")))
		}},
		{"refused write took effect", PromiseDurability, "versions 2 to 2 belong to no write", func(b *builder) {
			b.writeUnsaved(100, simv1.Outcome_OUTCOME_NOT_SAVED)
			b.read(200, &simv1.Read{Version: 2})
		}},
		{"acknowledged port is missing", PromiseDurability, `lacks port "db"`, func(b *builder) {
			port := &fathomv1.Port{
				Id:        1,
				Name:      "web",
				Host:      "host-1",
				Addresses: []string{"10.0.0.10"},
				Tags:      []string{"web"},
			}
			b.read(200, &simv1.Read{Version: 1, AllPorts: true, Ports: []*fathomv1.Port{port}})
		}},
		{"deleted rule is present", PromiseDurability, `has rule "allow-internal"`, func(b *builder) {
			b.write(acme, 100, deleteRule("allow-internal"))
			b.read(200, &simv1.Read{Version: 2, Rules: []*fathomv1.FirewallRule{{Name: "allow-internal"}}})
		}},
		{"address allocated twice", PromiseDurability, "address 10.0.0.11 belongs to port", func(b *builder) {
			b.write(acme, 100, createPort("successor", successor, "10.0.0.11"))
		}},
		{"report decreases", PromiseReports, "reported version 1 of tenant 257 at 00:00:00.300000, after version 2", func(b *builder) {
			b.write(acme, 100, denyIngress("db"))
			b.report(1, 200, 2)
			b.report(1, 300, 1)
		}},
		{"report precedes its write", PromiseReports, "before any write could have made it", func(b *builder) {
			b.write(acme, 100, denyIngress("db"))
			b.report(1, 50, 2)
		}},
		{"host never reports", PromiseReports, "host-2 has a port of tenant 257 since version 1, and never reported version 2", func(b *builder) {
			b.write(acme, 100, denyIngress("db"))
			b.silentHosts[2] = true
		}},
		{
			"wait succeeds for a version that does not exist", PromiseReports, "returned in_force", func(b *builder) {
				b.wait(300, 2)
			},
		},
		{"wait omits a cut-off host", PromiseReports, "omits 1 hosts that had not reported the version, such as host-2", func(b *builder) {
			b.addFault(newHostFault(2, partition, simv1.Plane_PLANE_CONTROL), 0, 9000)
			b.write(acme, 100, denyIngress("db"))
			b.wait(300, 2, 1)
		}},
		{"deleted port receives after its deletion was in force", PromiseEnforcement, "WaitForVersion version 2", func(b *builder) {
			b.write(acme, 100, deletePort("web"), deletePort("db"))
			b.wait(300, 2)
			b.deliver(b.send(301), db, direct)
		}},
		{"denied after the source's report", PromiseEnforcement, `the firewall denies it by rule "deny-db"`, func(b *builder) {
			b.write(acme, 100, denyIngress("db"))
			b.report(1, 200, 2)
			b.deliver(b.send(201), db, direct)
		}},
		{"denied after the report of a destination with a skewed clock", PromiseEnforcement, "the destination host version 2", func(b *builder) {
			skewHost2(b)
			b.deliver(b.send(210), db, direct)
		}},
		{"previous owner of a reused address", PromiseEnforcement, "to port 4 on host-3", func(b *builder) {
			b.write(acme, 100, deletePort("db"), createPort("successor", successor, "10.0.0.11"))
			b.report(1, 200, 2)
			b.deliver(b.send(300), db, direct)
		}},
		{"previous host of a moved port", PromiseEnforcement, "to port 2 on host-3", func(b *builder) {
			b.write(acme, 100, movePort("db", "host-3"))
			b.report(1, 200, 2)
			b.deliver(b.send(300), db, direct)
		}},
		{"deleted sender", PromiseEnforcement, "the source port does not exist", func(b *builder) {
			b.write(acme, 100, deletePort("web"))
			b.report(2, 200, 2)
			b.deliver(b.send(300), db, direct)
		}},
		{"reply of a revoked connection", PromiseEnforcement, "reply 1", func(b *builder) {
			b.write(acme, 100, deleteRule("allow-internal"))
			b.report(2, 200, 2)
			b.deliver(b.reply(b.send(199), 201), web, gateway)
		}},
		{"less specific route", PromiseEnforcement, "resolves to no bound port", func(b *builder) {
			b.write(acme, 100, createRoute("default", "0.0.0.0/0", "db"), createRoute("blocked", "192.0.2.0/24", "drop"))
			b.addFlow(2, "192.0.2.1")
			b.deliver(b.addSend(history.Send{FlowID: 2, Sender: web}, 300), db, gateway)
		}},
		{"rolled-back disk that has the version", PromiseEnforcement, "reported version 2", func(b *builder) {
			rollBackHost1(b, 300)
			b.deliver(b.send(2100), db, gateway)
		}},
		{"rolled-back host after it resynchronized", PromiseEnforcement, "reported version 2", func(b *builder) {
			rollBackHost1(b, 50)
			b.report(1, 2050, 2)
			b.deliver(b.send(2100), db, gateway)
		}},
		{"permitted request is lost", PromiseDelivery, "request 1", func(b *builder) { b.send(100) }},
		{"reply that only the opening direction permits is lost", PromiseDelivery, "reply 1", func(b *builder) {
			b.write(acme, 100, denyIngress("web"))
			b.reply(b.send(300), 301)
		}},
		{"loss during a move", PromiseDelivery, "to port 2 on host-3", func(b *builder) {
			b.write(acme, 100, movePort("db", "host-3"))
			b.send(101)
		}},
		{"loss after a host has recovered", PromiseDelivery, "was lost", func(b *builder) {
			b.addFault(newHostFault(2, kill, allPlanes), 1000, 2000)
			b.send(3100)
		}},
		{"loss while only direct paths are cut", PromiseDelivery, "was lost", func(b *builder) {
			b.addFault(newHostFault(2, partition, simv1.Plane_PLANE_DIRECT), 1000, 9000)
			b.send(2100)
		}},
		{"loss on a direct path during a gateway fault", PromiseDelivery, "request 2", func(b *builder) {
			b.addFault(&simv1.Fault{Role: simv1.Role_ROLE_GATEWAY, Kind: kill}, 0, 2000)
			b.deliver(b.send(100), db, direct)
			b.send(101)
			b.deliver(b.send(102), db, direct)
		}},
		{"loss while a gateway drains", PromiseDelivery, "was lost", func(b *builder) {
			b.addFault(&simv1.Fault{
				Role: simv1.Role_ROLE_GATEWAY,
				Kind: simv1.FaultKind_FAULT_KIND_GRACEFUL_STOP,
			}, 0, 2000)
			b.send(100)
		}},
		{
			"other tenant", PromiseIsolation, "a VM of tenant 513", func(b *builder) {
				b.deliver(b.send(100), foreign, gateway)
			},
		},
		{"other tenant under a false tenant ID, during a fault", PromiseIsolation, "(513 in the API history)", func(b *builder) {
			b.addFault(newHostFault(2, simv1.FaultKind_FAULT_KIND_DISK_WIPE, allPlanes), 0, 2000)
			b.deliver(b.send(100), history.Endpoint{TenantID: acme, PortID: foreign.PortID, Host: 2}, gateway)
		}},
		{"loss at offload", PromiseTransition, "request 2", func(b *builder) {
			b.deliver(b.send(100), db, gateway)
			b.send(110)
			b.deliver(b.send(120), db, direct)
		}},
		{"loss on a cut-off host", PromiseAutonomy, "was lost", func(b *builder) {
			b.addFault(newHostFault(1, partition, simv1.Plane_PLANE_CONTROL), 0, 60_000)
			b.send(50_000)
		}},
		{"loss without controllers", PromiseAutonomy, "was lost", func(b *builder) {
			b.addFault(&simv1.Fault{Role: simv1.Role_ROLE_CONTROLLER, Kind: kill}, 0, 60_000)
			b.send(50_000)
		}},
	}
	for _, test := range tests {
		t.Run(test.promise.String()+"/"+test.name, func(t *testing.T) {
			b := newBuilder(t)
			test.plant(b)
			result := b.check()
			require.Equal(t, map[Promise]int64{test.promise: 1}, result.ViolationsByPromise, "%v", result.Violations)
			require.Contains(t, result.Violations[0].Description, test.description)
			require.Equal(t, result.ViolationsByPromise[PromiseTransition], result.TransitionLossCount)
		})
	}
}

func TestLegalHistoryPasses(t *testing.T) {
	tests := []struct {
		name      string
		exemption string
		build     func(b *builder)
	}{
		{"read concurrent with a write", "", func(b *builder) {
			b.write(acme, 100, denyIngress("db"))
			b.read(101, &simv1.Read{Version: 1})
			b.read(103, &simv1.Read{Version: 2})
		}},
		{"read recorded on a skewed clock", "", func(b *builder) {
			skewHost2(b)
			b.hosts[2].AddRead(&simv1.Read{InvokeTime: toTime(60), ReturnTime: toTime(61), TenantId: acme, Version: 2})
		}},
		{"write of unknown outcome took effect", ExemptUnknownState, func(b *builder) {
			b.writeUnsaved(100, simv1.Outcome_OUTCOME_UNKNOWN)
			b.read(200, &simv1.Read{Version: 2})
		}},
		{"delivery before either host reported the denial", "", func(b *builder) {
			b.write(acme, 100, denyIngress("db"))
			b.deliver(b.send(5000), db, direct)
		}},
		{"wait names both hosts of a stale direct rule", "", func(b *builder) {
			b.write(acme, 100, denyIngress("db"))
			b.wait(300, 2, 1, 2)
			b.deliver(b.send(400), db, direct)
			b.report(1, 500, 2)
			b.report(2, 500, 2)
			b.wait(501, 2)
		}},
		{"delivery within the clock error of a report", "", func(b *builder) {
			skewHost2(b)
			b.deliver(b.send(199), db, direct)
		}},
		{"delivery by a version that no host has reported", "", func(b *builder) {
			b.write(acme, 100, deletePort("db"), createPort("successor", successor, "10.0.0.11"))
			b.deliver(b.send(110), successor, gateway)
		}},
		{"rolled-back host before it resynchronized", "", func(b *builder) {
			rollBackHost1(b, 50)
			b.deliver(b.send(2100), db, gateway)
		}},
		{"reply that only the opening direction permits", "", func(b *builder) {
			b.write(acme, 100, denyIngress("web"))
			b.report(1, 200, 2)
			b.deliver(b.reply(b.send(300), 301), web, gateway)
		}},
		{"loss with a denying applicable version", "", func(b *builder) {
			b.write(acme, 100, denyIngress("db"))
			b.write(acme, 110, deleteRule("deny-db"))
			b.send(99)
			b.send(5000)
		}},
		{"loss on a killed host", exemptHostFault, func(b *builder) {
			b.addFault(&simv1.Fault{
				Role:    simv1.Role_ROLE_SIMHOST,
				Targets: []string{"simhost-2"},
				Kind:    kill,
			}, 1000, 2000)
			b.send(1500)
		}},
		{"loss during a gateway fault", exemptGatewayFault, func(b *builder) {
			b.addFault(&simv1.Fault{Role: simv1.Role_ROLE_GATEWAY, Kind: kill}, 1000, 2000)
			b.send(1500)
		}},
		{"loss as a direct path is cut", exemptDirectPathFault, func(b *builder) {
			b.addFault(newHostFault(2, partition, simv1.Plane_PLANE_DIRECT), 1000, 9000)
			b.send(1100)
		}},
		{"loss after a move to a cut-off host", exemptVMNotStarted, func(b *builder) {
			b.addFault(newHostFault(3, partition, simv1.Plane_PLANE_CONTROL), 0, 9000)
			b.write(acme, 100, movePort("db", "host-3"))
			b.send(5000)
		}},
		{"loss at the end of the recording", exemptNotRecorded, func(b *builder) { b.send(endMilliseconds - 100) }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			b := newBuilder(t)
			test.build(b)
			result := b.check()
			require.Empty(t, result.Violations)
			if test.exemption == "" {
				require.Empty(t, result.Exemptions)
			} else {
				require.Equal(t, map[string]int64{test.exemption: 1}, result.Exemptions)
			}
		})
	}
}

func TestReorderingAndDuplicationAreCounted(t *testing.T) {
	b := newBuilder(t)
	first := b.send(100)
	second := b.send(101)
	b.deliver(second, db, direct)
	b.deliver(second, db, direct)
	b.hosts[2].AddDelivery(history.Delivery{Send: first, Time: toTime(105), Receiver: db})
	var pathChangeCount int
	b.options.VisitFlow = func(trace *FlowTrace) { pathChangeCount = trace.PathChangeCount }
	result := b.check()
	require.Empty(t, result.Violations)
	require.Equal(t, Counts{
		WriteCount:      2,
		ReportCount:     6,
		FlowCount:       1,
		SendCount:       2,
		DeliveryCount:   3,
		PathChangeCount: 1,
		ReorderedCount:  1,
		DuplicateCount:  1,
	}, result.Counts)
	require.Equal(t, 1, pathChangeCount)
}

func TestVersionLatenciesCoverReachableHostsOfTheTenant(t *testing.T) {
	b := newBuilder(t)
	b.write(acme, 100, denyIngress("db"))
	b.write(acme, 110, createPort("successor", successor, "10.0.0.12"))
	b.write(acme, 5000, deleteRule("deny-db"))
	b.report(1, 130, 3)
	b.report(2, 105, 2)
	b.report(2, 310, 3)
	b.report(3, 111, 3)
	b.report(1, 5010, 4)
	b.addFault(newHostFault(2, partition, simv1.Plane_PLANE_CONTROL), 4000, 9000)
	b.silentHosts[3] = true
	var mutex sync.Mutex
	actual := map[uint64][]time.Duration{}
	b.options.VisitVersion = func(sample *VersionLatencies) {
		mutex.Lock()
		defer mutex.Unlock()
		if sample.TenantID == acme {
			actual[sample.Version] = append([]time.Duration(nil), sample.Latencies...)
		}
	}
	var catchUpTimes []int64
	b.options.VisitCatchUp = func(faultEndTime, reportTime int64) {
		catchUpTimes = append(catchUpTimes, faultEndTime, reportTime)
	}
	b.report(2, 9200, 4)
	b.check()
	require.Equal(t, []int64{toTime(9000), toTime(9200)}, catchUpTimes)
	require.ElementsMatch(t, []time.Duration{30 * time.Millisecond, 5 * time.Millisecond}, actual[2])
	require.ElementsMatch(t, []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, time.Millisecond}, actual[3])
	require.ElementsMatch(t, []time.Duration{10 * time.Millisecond, NeverReported}, actual[4])
}
