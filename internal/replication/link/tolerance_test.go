package link

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedStallsLengthenTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tolerance stallTolerance
		tolerance.recordStall()
		tolerance.recordStall()
		require.Equal(t, rerouteTimeout, tolerance.scaleTimeout(rerouteTimeout))
		time.Sleep(minStallInterval)
		tolerance.recordStall()
		require.Equal(t, overloadTimeoutFactor*rerouteTimeout, tolerance.scaleTimeout(rerouteTimeout))
		time.Sleep(overloadDuration)
		require.Equal(t, rerouteTimeout, tolerance.scaleTimeout(rerouteTimeout))
	})
}
