package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

// In each case db and spare are backends from version 2, and web sends TCP (flow 2) or UDP (flow 3) to their load balancer.
func TestBalancedConnections(t *testing.T) {
	const tcpFlowID, udpFlowID = 2, 3
	spare := history.Endpoint{TenantID: acme, PortID: 4, Host: 3}
	send := func(b *builder, flowID uint64, milliseconds int) history.Send {
		b.sequence++
		return b.addSend(history.Send{FlowID: flowID, Sender: web, Sequence: b.sequence}, milliseconds)
	}
	// exchange records a request for each receiver, 100 ms apart, and its reply.
	exchange := func(b *builder, flowID uint64, milliseconds int, receivers ...history.Endpoint) {
		for index, receiver := range receivers {
			b.deliver(send(b, flowID, milliseconds+100*index), receiver, history.PathGateway)
			reply := history.Send{FlowID: flowID, Sender: receiver, Sequence: b.sequence, Reply: true}
			b.deliver(b.addSend(reply, milliseconds+100*index+1), web, history.PathGateway)
		}
	}
	commit := func(b *builder, milliseconds int, changes ...change) {
		b.write(acme, milliseconds, changes...)
		for host := uint32(1); host <= 3; host++ {
			b.report(host, milliseconds+10, b.versions[acme])
		}
		b.wait(milliseconds+20, b.versions[acme])
	}
	updateDB := func(tag string, isDraining bool) change {
		return change{
			operation: &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: &fathomv1.UpdatePort{Name: "db"}}},
			port:      &fathomv1.Port{Addresses: []string{"10.0.0.11"}, Tags: []string{tag}, Draining: isDraining},
		}
	}
	// answerLate records a request that receiver gets and answers only at answerMilliseconds.
	answerLate := func(b *builder, flowID uint64, milliseconds, answerMilliseconds int, receiver history.Endpoint) {
		request := send(b, flowID, milliseconds)
		b.hosts[receiver.Host].AddDelivery(history.Delivery{Send: request, Time: toTime(answerMilliseconds), Receiver: receiver})
		reply := history.Send{FlowID: flowID, Sender: receiver, Sequence: request.Sequence, Reply: true}
		b.deliver(b.addSend(reply, answerMilliseconds), web, history.PathGateway)
	}
	// replaceDB removes and adds db without a wait. Only the host of db reports that.
	replaceDB := func(b *builder) {
		b.write(acme, 1000, updateDB("other", false))
		b.write(acme, 2000, updateDB("db", false))
		b.report(2, 2010, b.versions[acme])
	}
	failHost := func(b *builder, host uint32, kind simv1.FaultKind) {
		b.addFault(newHostFault(host, kind, simv1.Plane_PLANE_UNSPECIFIED), 10_000, 20_000)
	}
	const failedChecks, kill, pause = simv1.FaultKind_FAULT_KIND_FAILED_CHECKS, simv1.FaultKind_FAULT_KIND_KILL, simv1.FaultKind_FAULT_KIND_PAUSE
	for name, testCase := range map[string]struct {
		build           func(*builder)
		expectedPromise Promise
	}{
		"any backend":           {func(b *builder) { exchange(b, tcpFlowID, 9000, db, db); exchange(b, udpFlowID, 9000, spare, spare) }, 0},
		"changed backend":       {func(b *builder) { exchange(b, tcpFlowID, 9000, db, db, spare) }, PromiseDelivery},
		"changed after the SYN": {func(b *builder) { exchange(b, tcpFlowID, 9000, db, spare, spare) }, PromiseDelivery},
		"two answers at once": {func(b *builder) {
			exchange(b, tcpFlowID, 9000, db)
			exchange(b, tcpFlowID, 9000, spare)
			exchange(b, tcpFlowID, 9200, spare)
		}, 0},
		"changed by a drain": {func(b *builder) {
			commit(b, 9150, updateDB("db", true))
			exchange(b, udpFlowID, 9000, db, db, spare)
		}, PromiseDelivery},
		"changed by a removal": {func(b *builder) {
			commit(b, 9150, updateDB("other", false))
			exchange(b, udpFlowID, 9000, db, db, spare)
		}, 0},
		"changed twice within a second": {func(b *builder) {
			commit(b, 9150, updateDB("other", false))
			commit(b, 9350, updateDB("db", false))
			exchange(b, udpFlowID, 9000, db, db, spare, spare, db)
		}, PromiseDelivery},
		"changed back later": {func(b *builder) {
			commit(b, 9150, updateDB("other", false))
			commit(b, 9350, updateDB("db", false))
			exchange(b, udpFlowID, 9000, db, db)
			exchange(b, udpFlowID, 10_200, spare, spare, db)
		}, PromiseDelivery},
		"changed after tied answers": {func(b *builder) {
			exchange(b, tcpFlowID, 9000, db)
			exchange(b, tcpFlowID, 9000, spare, spare)
			exchange(b, tcpFlowID, 15_000, db)
		}, PromiseDelivery},
		"UDP changed on its second request": {func(b *builder) {
			exchange(b, udpFlowID, 9000, db)
			exchange(b, udpFlowID, 12_000, spare)
		}, PromiseDelivery},
		"UDP leaves a paused backend, which answers late": {func(b *builder) {
			failHost(b, 2, pause)
			answerLate(b, udpFlowID, 10_500, 20_000, db)
			exchange(b, udpFlowID, 12_000, spare, spare)
			exchange(b, udpFlowID, 20_100, spare)
		}, 0},
		"a late answer takes UDP from a healthy backend": {func(b *builder) {
			failHost(b, 2, pause)
			answerLate(b, udpFlowID, 10_500, 20_000, db)
			exchange(b, udpFlowID, 12_000, spare, spare)
			exchange(b, udpFlowID, 20_100, db)
		}, PromiseDelivery},
		"UDP leaves a backend that only lacks a session": {func(b *builder) {
			b.addFault(newHostFault(2, simv1.FaultKind_FAULT_KIND_PARTITION, simv1.Plane_PLANE_CONTROL), 9000, 20_000)
			exchange(b, udpFlowID, 10_000, db, db, spare)
		}, PromiseDelivery},
		"UDP leaves a backend after a crash of the client's agent": {func(b *builder) {
			failHost(b, 1, kill)
			exchange(b, udpFlowID, 9000, db, db)
			exchange(b, udpFlowID, 21_000, spare)
		}, PromiseDelivery},
		"UDP leaves a backend after the client's host lost its disk": {func(b *builder) {
			failHost(b, 1, simv1.FaultKind_FAULT_KIND_DISK_WIPE)
			exchange(b, udpFlowID, 9000, db, db)
			exchange(b, udpFlowID, 21_000, spare)
		}, 0},
		"changed after a removal that preceded the opening": {func(b *builder) {
			replaceDB(b)
			exchange(b, tcpFlowID, 9000, db, db, spare)
		}, PromiseDelivery},
		"loss after a removal that preceded the opening": {func(b *builder) {
			replaceDB(b)
			b.report(1, 2010, b.versions[acme])
			exchange(b, tcpFlowID, 9000, db, db)
			send(b, tcpFlowID, 9200)
		}, PromiseDelivery},
		"changed to a backend that is being removed": {func(b *builder) {
			commit(b, 9200, deletePort("spare"))
			exchange(b, tcpFlowID, 9000, db, db, spare)
		}, PromiseDelivery},
		"opening on a backend that was added to a failed host": {func(b *builder) {
			failHost(b, 2, failedChecks)
			commit(b, 1000, updateDB("other", false))
			commit(b, 15_000, updateDB("db", false))
			exchange(b, tcpFlowID, 15_500, db)
		}, PromiseDelivery},
		"loss after a backend was added to a dead host": {func(b *builder) {
			failHost(b, 2, kill)
			commit(b, 1000, updateDB("other", false))
			commit(b, 15_000, updateDB("db", false))
			send(b, tcpFlowID, 15_500)
		}, PromiseDelivery},
		"request after a removal": {func(b *builder) {
			commit(b, 9150, updateDB("other", false))
			b.deliver(send(b, tcpFlowID, 9200), db, history.PathDirect)
		}, PromiseEnforcement},
		"opening after a drain":     {func(b *builder) { commit(b, 8000, updateDB("db", true)); exchange(b, tcpFlowID, 9000, db) }, PromiseEnforcement},
		"opening during a failover": {func(b *builder) { failHost(b, 2, failedChecks); exchange(b, tcpFlowID, 12_900, db, db, db) }, 0},
		"opening after a failover":  {func(b *builder) { failHost(b, 2, failedChecks); exchange(b, tcpFlowID, 13_100, db) }, PromiseDelivery},
		"UDP after a failover":      {func(b *builder) { failHost(b, 2, failedChecks); exchange(b, udpFlowID, 12_850, db, db, db) }, PromiseDelivery},
		"no healthy backend": {func(b *builder) {
			failHost(b, 2, failedChecks)
			failHost(b, 3, failedChecks)
			exchange(b, tcpFlowID, 14_000, db)
		}, 0},
		"loss with failed checks":     {func(b *builder) { failHost(b, 2, failedChecks); send(b, tcpFlowID, 11_000) }, PromiseDelivery},
		"loss during a host failover": {func(b *builder) { failHost(b, 2, kill); send(b, tcpFlowID, 12_900) }, 0},
		"loss after a host failover":  {func(b *builder) { failHost(b, 2, kill); send(b, tcpFlowID, 13_100) }, PromiseDelivery},
		"loss of another backend's connection": {func(b *builder) {
			failHost(b, 2, kill)
			exchange(b, tcpFlowID, 9000, spare)
			send(b, tcpFlowID, 11_000)
		}, PromiseDelivery},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t)
			spareCreation := createPort("spare", spare, "10.0.0.12")
			spareCreation.operation.GetCreatePort().Tags = []string{"db"}
			commit(b, 100, spareCreation, change{operation: &fathomv1.Operation{Kind: &fathomv1.Operation_CreateLoadBalancer{
				CreateLoadBalancer: &fathomv1.LoadBalancer{
					Name: "front", Address: "10.0.0.100", Protocol: "any", Passthrough: true, BackendTag: "db", HealthCheck: "tcp:80",
				},
			}}})
			for flowID, protocol := range map[uint64]simv1.Protocol{tcpFlowID: simv1.Protocol_PROTOCOL_TCP, udpFlowID: simv1.Protocol_PROTOCOL_UDP} {
				b.hosts[1].AddFlow(&simv1.Flow{
					Id: flowID, Host: 1, PortId: web.PortID, SourceAddress: "10.0.0.10", DestinationAddress: "10.0.0.100",
					Protocol: protocol, SourcePort: 40000, DestinationPort: 80, Echo: true, Handshake: flowID == tcpFlowID,
				})
			}
			testCase.build(b)
			expected := map[Promise]int64{}
			if testCase.expectedPromise != 0 {
				expected[testCase.expectedPromise] = 1
			}
			result := b.check()
			require.Equal(t, expected, result.ViolationsByPromise, "%v", result.Violations)
		})
	}
}
