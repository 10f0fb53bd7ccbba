package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrencyIsLimitedPerTenant(t *testing.T) {
	var limiter ConcurrencyLimiter
	require.True(t, limiter.Acquire(1, 1))
	require.False(t, limiter.Acquire(1, 1))
	require.True(t, limiter.Acquire(2, 1))
	limiter.Release(1)
	limiter.Release(2)
	require.Empty(t, limiter.counts)
	require.True(t, limiter.Acquire(1, 1))
}
