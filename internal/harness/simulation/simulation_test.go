package simulation

import (
	"bytes"
	"flag"
	"io"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "first seed of each test of histories")
	seedCount   = flag.Uint64("seeds", 200, "number of seeds of each test of histories")
	maxFailures = flag.Int("max-failures", 1, "number of failed seeds after which a test stops")
	promises    = flag.String("promises", ".*",
		"regular expression for the promises whose violation fails a test")
	isTraced = flag.Bool("steps", false, "print every step of a history; use with -seeds 1")
)

func TestMain(m *testing.M) {
	// A history's live heap is a few megabytes, so the default setting would collect constantly.
	debug.SetGCPercent(400)
	os.Exit(m.Run())
}

func TestRandomHistories(t *testing.T) { runSeeds(t, Run) }

func TestChurnHistories(t *testing.T) { runSeeds(t, RunChurn) }

func TestWaitHistories(t *testing.T) { runSeeds(t, RunWaits) }

func TestServerHistories(t *testing.T) { runSeeds(t, RunServers) }

func TestRegistrarHistories(t *testing.T) { runSeeds(t, RunRegistrars) }

func TestGatewayBarrierHistories(t *testing.T) { runSeeds(t, RunGatewayBarriers) }

func TestSuspensionHistories(t *testing.T) { runSeeds(t, RunSuspensions) }

func TestOutsideHistories(t *testing.T) { runSeeds(t, RunOutside) }

func runSeeds(t *testing.T, runSeed func(uint64, io.Writer) (Statistics, error)) {
	runSeedRange(t, *seedCount, runSeed)
}

func runSeedRange(t *testing.T, count uint64, runSeed func(uint64, io.Writer) (Statistics, error)) {
	var trace io.Writer
	if *isTraced {
		trace = os.Stdout
	}
	selectedPromises := regexp.MustCompile("^(" + *promises + "):")
	var mutex sync.Mutex
	totals := Statistics{}
	failureCount := 0
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			statistics, violation := runSeed(seed, trace)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range statistics {
				totals[name] += count
			}
			if violation == nil || !selectedPromises.MatchString(violation.Error()) {
				return nil
			}
			t.Errorf(
				"seed %d violates %v\nreplay: go test ./internal/harness/simulation -run %s -seed %[1]d -seeds 1 -steps",
				seed,
				violation,
				t.Name(),
			)
			failureCount++
			if failureCount < *maxFailures {
				return nil
			}
			return violation
		})
	}
	if group.Wait() == nil {
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			t.Logf("%-26s %d", name, totals[name])
		}
	}
}

func TestHistoriesCoverEveryPathAndFault(t *testing.T) {
	missing := []string{
		"deliveries_gateway", "deliveries_direct", "deliveries_by_route", "deliveries_only_as_reply", "deliveries_required",
		"path_changes_to_direct", "path_changes_to_gateway", "checks_during_detours",
		"relayed_ticks", "receipt_datagrams", "claims", "hinted_ports",
	}
	for _, kind := range faultKinds {
		missing = append(missing, "faults_"+kind.name)
	}
	for seed := uint64(1); seed <= *seedCount && len(missing) > 0; seed++ {
		statistics, _ := Run(seed, nil)
		missing = slices.DeleteFunc(missing, func(name string) bool { return statistics[name] > 0 })
	}
	require.Empty(t, missing)
}

func TestSeedDeterminesHistory(t *testing.T) {
	for seed := range uint64(4) {
		var first, second bytes.Buffer
		_, _ = Run(seed, &first)
		_, _ = Run(seed, &second)
		require.NotZero(t, first.Len())
		for expected := range bytes.Lines(first.Bytes()) {
			actual, _ := second.ReadString('\n')
			require.Equal(t, string(expected), actual, "seed %d", seed)
		}
	}
}
