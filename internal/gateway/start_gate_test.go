package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartGateWaitsWhileNamesArrive(t *testing.T) {
	for _, finalCount := range []int{0, 1} {
		var gate startGate
		now := time.Unix(1000, 0)
		for _, missingCount := range []int{3, 3, 2, 2, 1, 1} {
			now = now.Add(nameSourceTimeout - time.Millisecond)
			gate.update(now, missingCount)
			require.False(t, gate.isOpen.Load())
		}
		gate.update(now.Add(time.Duration(finalCount)*time.Millisecond), finalCount)
		require.True(t, gate.isOpen.Load())
		gate.update(now, 5)
		require.True(t, gate.isOpen.Load(), "a later reload does not affect readiness")
	}
}
