package frontend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/frontend/core"
)

func TestFrontendIsNotFreshDirectlyAfterAnOverload(t *testing.T) {
	var frontend server
	frontend.recordLoopDelay(0, maxLoopDelay)
	require.Zero(t, frontend.addOverload(0, 0))
	frontend.recordLoopDelay(time.Second, 2*maxLoopDelay)
	frontend.recordLoopDelay(2*time.Second, 0)
	require.Equal(t, core.MaxStaleness, frontend.addOverload(2*time.Second, 0))
	require.Equal(t, time.Minute, frontend.addOverload(2*time.Second, time.Minute))
	require.Zero(t, frontend.addOverload(time.Second+core.MinServingDuration, 0))
}
