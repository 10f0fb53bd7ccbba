package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

func TestWaitMustNameHostThatStillRunsADepartedPort(t *testing.T) {
	for name, test := range map[string]struct {
		startMs, endMs         int
		pendingHosts           []uint32
		expectedViolationCount int
	}{
		"omitted":                   {0, 400, []uint32{3}, 1},
		"named":                     {0, 400, []uint32{2}, 0},
		"removed before the answer": {0, 200, []uint32{3}, 0},
		"restored from an old disk": {250, 400, []uint32{3}, 0},
	} {
		b := newBuilder(t)
		b.write(acme, 100, deletePort("db"))
		b.report(1, 150, 2)
		b.wait(300, 2, test.pendingHosts...)
		b.hosts[2].AddEvent(&simv1.Event{Event: &simv1.Event_PortRemoval{PortRemoval: &simv1.PortRemoval{
			TenantId: acme, Host: 2, BoundVersion: 1, StartTime: toTime(test.startMs), EndTime: toTime(test.endMs),
		}}})
		require.Len(t, b.check().Violations, test.expectedViolationCount, name)
	}
}

func TestRemovalOfAnotherPortThanTheLastIsNoDepartureOfItsHost(t *testing.T) {
	b := newBuilder(t)
	b.write(acme, 100, deletePort("db"))
	b.report(1, 150, 2)
	b.wait(300, 2, 3)
	b.hosts[2].AddEvent(&simv1.Event{Event: &simv1.Event_PortRemoval{PortRemoval: &simv1.PortRemoval{
		TenantId: acme, Host: 2, BoundVersion: 1, StartTime: toTime(0), EndTime: toTime(400), HasOtherPorts: true,
	}}})
	require.Empty(t, b.check().Violations)
}
