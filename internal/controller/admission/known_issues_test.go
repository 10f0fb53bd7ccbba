package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

func TestKnownIssueFirstBurstOfSlowWritesIsAdmittedByItsEstimate(t *testing.T) {
	const applyDuration = 20 * time.Millisecond
	admittedDuration := time.Duration(countConcurrentWrites(new(Controller), 500, startTime)) * applyDuration
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, admittedDuration, maxShare) })
}
