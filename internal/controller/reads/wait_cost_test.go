package reads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShareAdmitsAThousandWaitsASecondOfTheLargestTenantInARegion(t *testing.T) {
	const portCount, frontendCount = 1_000_000, 110
	for _, namedPortCount := range []int{0, 1} {
		require.Less(t, 1000*(readCost+estimateWaitCost(namedPortCount, portCount, frontendCount)), time.Second)
	}
}
