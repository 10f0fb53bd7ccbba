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
