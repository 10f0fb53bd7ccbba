package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

func TestHostMustRemoveAPortBeforeItReportsTheDeparture(t *testing.T) {
	for name, test := range map[string]struct{ startMs, endMs, expectedViolationCount int }{
		"removed after the report":  {0, 400, 1},
		"removed before the report": {0, 150, 0},
		"restored from an old disk": {250, 400, 0},
	} {
		for _, departure := range []change{deletePort("db"), movePort("db", "host-3")} {
			b := newBuilder(t)
			b.write(acme, 100, departure)
			b.report(2, 200, 2)
			b.hosts[2].AddEvent(&simv1.Event{Event: &simv1.Event_PortRemoval{PortRemoval: &simv1.PortRemoval{
				TenantId: acme, Host: 2, PortId: db.PortID, BoundVersion: 1, StartTime: toTime(test.startMs), EndTime: toTime(test.endMs),
			}}})
			require.Len(t, b.check().Violations, test.expectedViolationCount, name)
		}
	}
}
