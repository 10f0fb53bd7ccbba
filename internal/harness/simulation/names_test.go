package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Half of the seeds suffice, because the other tests have the same faults.
func TestNameHistories(t *testing.T) { runSeedRange(t, (*seedCount+1)/2, RunNames) }

func TestNameHistoriesHaveEachOutcome(t *testing.T) {
	missing := []string{"renames", "name_responses_NOERROR", "name_responses_NXDOMAIN", "name_responses_SERVFAIL"}
	for seed := uint64(1); seed <= *seedCount && len(missing) > 0; seed++ {
		statistics, _ := RunNames(seed, nil)
		missing = slices.DeleteFunc(missing, func(name string) bool { return statistics[name] > 0 })
	}
	require.Empty(t, missing)
}
