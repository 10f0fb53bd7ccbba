package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

func TestKnownIssueConcurrentSlowWritesAreAdmittedByTheirEstimate(t *testing.T) {
	const applyDuration, writeCount = 20 * time.Millisecond, 500
	measuredCost := WriteWork{OperationCount: 1, ApplyDuration: applyDuration, CPUDuration: applyDuration}.ComputeCost()
	// computeAdmittedDuration returns the shard's time for concurrent writes that follow a measured one.
	computeAdmittedDuration := func(estimatedCost time.Duration) (total time.Duration) {
		var controller Controller
		request := newWrite("acme", estimatedCost)
		ticket, err := controller.Admit(request, startTime)
		require.NoError(t, err)
		ticket.Finish(measuredCost, startTime)
		for range writeCount {
			if _, err := controller.Admit(request, startTime); err == nil {
				total += applyDuration
			}
		}
		return total
	}
	require.LessOrEqual(t, computeAdmittedDuration(measuredCost), maxShare)
	admittedDuration := computeAdmittedDuration(bootCost)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, admittedDuration, maxShare) })
}
