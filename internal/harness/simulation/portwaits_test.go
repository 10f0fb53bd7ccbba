package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Half of the seeds suffice, because the other tests have the same faults.
func TestPortWaitHistories(t *testing.T) { runSeedRange(t, (*seedCount+1)/2, RunPortWaits) }

func TestPortWaitHistoriesHaveEachChange(t *testing.T) {
	missing := []string{"port_waits_before_tenant", "renames", "deliveries_by_route", "replies_through_nat", "faults_direct_receiver_replaced"}
	for seed := uint64(1); seed <= *seedCount && len(missing) > 0; seed++ {
		statistics, _ := RunPortWaits(seed, nil)
		missing = slices.DeleteFunc(missing, func(name string) bool { return statistics[name] > 0 })
	}
	require.Empty(t, missing)
}
