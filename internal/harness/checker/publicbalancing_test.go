package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

// In each case db and spare are the backends of a public load balancer from version 3.
func TestPublicBalancedConnections(t *testing.T) {
	const address, tcp, udp = "203.0.113.9", simv1.Protocol_PROTOCOL_TCP, simv1.Protocol_PROTOCOL_UDP
	spare := history.Endpoint{TenantID: acme, PortID: 4, Host: 3}
	// exchange records a request for each receiver, 100 ms apart, and its reply.
	exchange := func(b *outsideBuilder, milliseconds int, receivers ...history.Endpoint) {
		for index, receiver := range receivers {
			b.deliverOutside(b.passInbound(milliseconds+100*index, address, receiver), address)
		}
	}
	loseRequest := func(b *outsideBuilder, milliseconds int) { b.sendInbound(milliseconds, client, address+":80") }
	commit := func(b *outsideBuilder, milliseconds int, changes ...change) {
		b.write(acme, milliseconds, changes...)
		for host := uint32(1); host <= 3; host++ {
			b.report(host, milliseconds+10, b.versions[acme])
		}
		b.wait(milliseconds+20, b.versions[acme])
	}
	removeDB := setAccess("db", "10.0.0.11", publicAddress, "")
	removeDB.port.Tags = nil
	killHost := func(b *outsideBuilder, host uint32) {
		b.addFault(newHostFault(host, simv1.FaultKind_FAULT_KIND_KILL, simv1.Plane_PLANE_UNSPECIFIED), 10_000, 20_000)
	}
	cutHost := func(b *outsideBuilder, host uint32) {
		b.addFault(newHostFault(host, simv1.FaultKind_FAULT_KIND_PARTITION, simv1.Plane_PLANE_DATA), 10_000, 20_000)
	}
	for name, testCase := range map[string]struct {
		protocol        simv1.Protocol
		build           func(*outsideBuilder)
		expectedPromise Promise
	}{
		"TCP on one backend":  {tcp, func(b *outsideBuilder) { exchange(b, 9000, spare, spare) }, 0},
		"TCP changes backend": {tcp, func(b *outsideBuilder) { exchange(b, 9000, db, db, spare) }, PromiseDelivery},
		"TCP leaves a dead host": {tcp, func(b *outsideBuilder) {
			killHost(b, 2)
			exchange(b, 9000, db)
			exchange(b, 12_000, spare)
		}, PromiseDelivery},
		"UDP changes backend": {udp, func(b *outsideBuilder) { exchange(b, 9000, db, spare) }, PromiseDelivery},
		"UDP leaves a dead host": {udp, func(b *outsideBuilder) {
			killHost(b, 2)
			exchange(b, 9000, db)
			exchange(b, 12_000, spare)
		}, 0},
		"UDP leaves a removed backend": {udp, func(b *outsideBuilder) { commit(b, 9050, removeDB); exchange(b, 9000, db, spare) }, 0},
		"request for a port that is no backend": {udp, func(b *outsideBuilder) {
			b.deliver(b.sendInbound(9000, client, address+":80"), web, history.PathGateway)
		}, PromiseEnforcement},
		"request after a removal": {udp, func(b *outsideBuilder) { commit(b, 8000, removeDB); b.passInbound(9000, address, db) }, PromiseEnforcement},
		"reply after a removal": {tcp, func(b *outsideBuilder) {
			request := b.sendInbound(8000, client, address+":80")
			b.deliver(request, db, history.PathGateway)
			commit(b, 8500, removeDB)
			b.deliverOutside(b.addSend(history.Send{FlowID: request.FlowID, Sender: db, Sequence: request.Sequence, Reply: true}, 9000), address)
		}, PromiseEnforcement},
		"reply from the backend's own public address": {tcp, func(b *outsideBuilder) {
			b.deliverOutside(b.passInbound(9000, address, db), publicAddress)
		}, PromiseEnforcement},
		"lost request": {tcp, func(b *outsideBuilder) { loseRequest(b, 9000) }, PromiseDelivery},
		"lost reply":   {tcp, func(b *outsideBuilder) { b.passInbound(9000, address, spare) }, PromiseDelivery},
		"segment lost while another backend denies it": {tcp, func(b *outsideBuilder) {
			exchange(b, 9000, db)
			commit(b, 9500, denyIngress("spare"))
			loseRequest(b, 11_000)
		}, PromiseDelivery},
		"segment lost during another backend's failover": {tcp, func(b *outsideBuilder) {
			killHost(b, 3)
			exchange(b, 9000, db)
			loseRequest(b, 12_900)
		}, 0},
		"segment lost after another backend's failover": {tcp, func(b *outsideBuilder) {
			killHost(b, 3)
			exchange(b, 9000, db)
			loseRequest(b, 13_100)
		}, PromiseDelivery},
		"segment lost at the end of another backend's failure": {tcp, func(b *outsideBuilder) {
			killHost(b, 3)
			exchange(b, 9000, db)
			loseRequest(b, 20_100)
		}, PromiseDelivery},
		"segment lost long after the partition of another backend": {tcp, func(b *outsideBuilder) {
			cutHost(b, 3)
			exchange(b, 9000, db)
			loseRequest(b, 15_000)
		}, PromiseDelivery},
		"opening lost right after the partition of a backend": {tcp, func(b *outsideBuilder) { cutHost(b, 3); loseRequest(b, 12_900) }, 0},
		"opening lost long after the partition of a backend":  {tcp, func(b *outsideBuilder) { cutHost(b, 3); loseRequest(b, 15_000) }, PromiseDelivery},
		"datagram lost while another backend denies it": {udp, func(b *outsideBuilder) {
			exchange(b, 9000, db)
			commit(b, 9500, denyIngress("spare"))
			loseRequest(b, 11_000)
		}, PromiseDelivery},
		"datagram lost while its backend denies it": {udp, func(b *outsideBuilder) {
			exchange(b, 9000, spare)
			commit(b, 9500, denyIngress("spare"))
			loseRequest(b, 11_000)
		}, 0},
		"datagram lost during another backend's failover": {udp, func(b *outsideBuilder) {
			killHost(b, 3)
			exchange(b, 9000, db)
			loseRequest(b, 11_000)
		}, PromiseDelivery},
		"datagram lost during its backend's failover": {udp, func(b *outsideBuilder) {
			killHost(b, 3)
			exchange(b, 9000, spare)
			loseRequest(b, 11_000)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			b := newOutsideBuilder(t)
			spareCreation := createPort("spare", spare, "10.0.0.12")
			spareCreation.operation.GetCreatePort().Tags = []string{"db", "spare"}
			commit(b, 100, spareCreation, reserve("front", address), change{operation: &fathomv1.Operation{Kind: &fathomv1.Operation_CreateLoadBalancer{
				CreateLoadBalancer: &fathomv1.LoadBalancer{
					Name: "front", PublicAddress: "front", Address: address, Protocol: "any", Passthrough: true, BackendTag: "db",
				},
			}}})
			b.addInboundFlow(testCase.protocol, address)
			testCase.build(b)
			require.NoError(t, b.outside.Close())
			expected := map[Promise]int64{}
			if testCase.expectedPromise != 0 {
				expected[testCase.expectedPromise] = 1
			}
			result := b.check()
			require.Equal(t, expected, result.ViolationsByPromise, "%v", result.Violations)
		})
	}
}
