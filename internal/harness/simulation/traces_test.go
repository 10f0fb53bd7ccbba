package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTraceHistories(t *testing.T) { runSeeds(t, RunTraces) }

func TestTraceHistoriesHaveEachVerdict(t *testing.T) {
	missing := []string{
		"traces_deliver", "traces_drop", "traces_one_way", "traces_partial", "returned_packets", "trace_reasons_spoofed_source",
		"trace_reasons_ingress_denied", "trace_reasons_egress_denied", "trace_reasons_no_backend", "trace_reasons_no_public_address",
	}
	for seed := uint64(1); seed <= *seedCount && len(missing) > 0; seed++ {
		statistics, _ := RunTraces(seed, nil)
		missing = slices.DeleteFunc(missing, func(name string) bool { return statistics[name] > 0 })
	}
	require.Empty(t, missing)
}
