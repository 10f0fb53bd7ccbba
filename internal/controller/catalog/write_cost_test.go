package catalog

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/controller/kinds/route"
	"fathom.example/fathom/internal/model/input"
)

// formatOperations replaces INDEX in template with each of count numbers from first, and OCTETS with its two bytes.
func formatOperations(template string, first, count int) (operations []string) {
	for index := first; index < first+count; index++ {
		replacer := strings.NewReplacer("INDEX", fmt.Sprint(index), "OCTETS", fmt.Sprintf("%d.%d", index>>8, index&255))
		operations = append(operations, replacer.Replace(template))
	}
	return operations
}

// measureDryRun returns the lowest CPU time of several dry runs of the largest write made of template.
func measureDryRun(t *testing.T, shard *Shard, template string) time.Duration {
	operations := parseOperations(t, formatOperations(template, 0, input.MaxOperationsPerWrite)...)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var durations []time.Duration
	for range 5 {
		var start, end unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
		_, err := shard.Write(Request{Tenant: "acme", Operations: operations, DryRun: true})
		require.NoError(t, err)
		require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
		durations = append(durations, time.Duration(end.Nano()-start.Nano()))
	}
	return slices.Min(durations)
}

// An operation that examines each route or subnet makes a write over 50 times as slow.
func TestWriteTimeOfALargeRoutingTable(t *testing.T) {
	small, large := newTestShard(t, "11.0.0.0/16"), newTestShard(t, "11.0.0.0/16")
	requireSimilarTime := func(template string) {
		assert.Less(t, measureDryRun(t, large, template), 15*measureDryRun(t, small, template), template)
	}
	mustWrite(t, large,
		fmt.Sprintf(`{"update_tenant": {"quota": {"max_routes": %d, "max_subnets": %d}}}`, route.MaxQuota, MaxSubnetQuota))
	for first := 0; first < route.MaxQuota; first += 1000 {
		mustWrite(t, large, formatOperations(
			`{"create_route": {"name": "route-INDEX", "prefix": "9.OCTETS.0/24", "next_hop": "drop"}}`, first, 1000)...)
	}
	requireSimilarTime(`{"update_subnet": {"name": "subnet-1", "prefix": "11.OCTETS.0/24"}}`)

	mustWrite(t, large, formatOperations(`{"create_subnet": {"name": "full-INDEX", "prefix": "10.OCTETS.0/30"}}`, 0, 1000)...)
	mustWrite(t, large, formatOperations(`{"create_port": {"name": "full-INDEX"}}`, 0, 1000)...)
	requireSimilarTime(`{"create_port": {"name": "port-INDEX"}}`)
}
