package checker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// db is deleted at 1 s, which is in force at 2 s. web asks, and its host has a fault from 10 s to 11 s.
func TestNameQueries(t *testing.T) {
	for name, testCase := range map[string]struct {
		milliseconds     int
		question, answer string
		expectedPromise  Promise
	}{
		"address":                     {500, "A db.internal.", "NOERROR 10.0.0.11", 0},
		"other family":                {500, "AAAA db.internal.", "NOERROR", 0},
		"reverse name":                {500, "PTR 11.0.0.10.in-addr.arpa.", "NOERROR db.internal.", 0},
		"name of another tenant":      {500, "A foreign.internal.", "NOERROR 10.0.0.11", PromiseIsolation},
		"reverse of another tenant":   {500, "PTR 11.0.0.10.in-addr.arpa.", "NOERROR foreign.internal.", PromiseIsolation},
		"missing before the deletion": {500, "A db.internal.", "NXDOMAIN", PromiseEnforcement},
		"old answer during a change":  {1500, "A db.internal.", "NOERROR 10.0.0.11", 0},
		"new answer during a change":  {1500, "A db.internal.", "NXDOMAIN", 0},
		"old answer after a wait":     {2500, "A db.internal.", "NOERROR 10.0.0.11", PromiseEnforcement},
		"failure":                     {2500, "A db.internal.", "SERVFAIL", PromiseDelivery},
		"failure during a fault":      {10_500, "A db.internal.", "SERVFAIL", 0},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t)
			b.write(acme, 1000, deletePort("db"))
			b.report(2, 1900, 2)
			b.wait(2000, 2)
			b.addFault(newHostFault(1, simv1.FaultKind_FAULT_KIND_PARTITION, simv1.Plane_PLANE_DATA), 10_000, 11_000)
			answer := strings.Fields(testCase.answer)
			b.hosts[1].AddEvent(&simv1.Event{Event: &simv1.Event_NameQuery{NameQuery: &simv1.NameQuery{
				TenantId: acme, PortId: web.PortID, Host: 1, Question: testCase.question, ResponseCode: answer[0], Records: answer[1:],
				SendTime: toTime(testCase.milliseconds), AnswerTime: toTime(testCase.milliseconds + 1),
			}}})
			expected := map[Promise]int64{}
			if testCase.expectedPromise != 0 {
				expected[testCase.expectedPromise] = 1
			}
			result := b.check()
			require.Equal(t, expected, result.ViolationsByPromise, "%v", result.Violations)
			require.EqualValues(t, 1, result.NameQueryCount)
		})
	}
}

// gateway-1 receives no changes from 5 s, gateway-2 has a fault from 8 s, and a query fails at 10 s.
func TestFailedQueryIsExcusedOnlyWithoutACurrentGateway(t *testing.T) {
	sources, hosts := []simv1.Role{simv1.Role_ROLE_CONTROLLER, simv1.Role_ROLE_FRONTEND}, []simv1.Role{simv1.Role_ROLE_HOST}
	for name, testCase := range map[string]struct {
		writeMilliseconds      int
		secondGatewayPeers     []simv1.Role
		gatewayCount           uint32
		expectedViolationCount int
	}{
		"the only reachable gateway is behind":     {6000, hosts, 2, 0},
		"both gateways are behind":                 {9000, sources, 2, 0},
		"the only reachable gateway is not behind": {1000, hosts, 2, 1},
		"the second gateway has the version":       {6000, sources, 2, 1},
		"a third gateway is healthy":               {6000, hosts, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t)
			b.driver.AddEvent(&simv1.Event{Event: &simv1.Event_Topology{Topology: &simv1.Topology{
				ControllerCount: 3, FrontendCount: 2, GatewayCount: testCase.gatewayCount,
			}}})
			b.write(acme, testCase.writeMilliseconds, denyIngress("db"))
			b.report(1, testCase.writeMilliseconds+100, 2)
			cutGateway := func(name string, peers []simv1.Role, milliseconds int) {
				b.addFault(&simv1.Fault{
					Role: simv1.Role_ROLE_GATEWAY, Targets: []string{name}, Kind: simv1.FaultKind_FAULT_KIND_PARTITION, PeerRoles: peers,
				}, milliseconds, 20_000)
			}
			cutGateway("gateway-1", sources, 5000)
			cutGateway("gateway-2", testCase.secondGatewayPeers, 8000)
			b.hosts[1].AddEvent(&simv1.Event{Event: &simv1.Event_NameQuery{NameQuery: &simv1.NameQuery{
				TenantId: acme, PortId: web.PortID, Host: 1, Question: "A db.internal.", ResponseCode: "SERVFAIL",
				SendTime: toTime(10_000), AnswerTime: toTime(12_000),
			}}})
			require.Len(t, b.check().Violations, testCase.expectedViolationCount)
		})
	}
}
