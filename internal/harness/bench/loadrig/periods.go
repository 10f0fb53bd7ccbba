package loadrig

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/stats"
)

// samplesPerSecond is about the highest number of writes per second whose latency and failure are recorded.
const samplesPerSecond = 10_000

// variablePattern matches the parts of an error that differ between writes.
var variablePattern = regexp.MustCompile(`"[^"]*"|\d[\d.]*`)

// latencyList is safe for concurrent calls of add.
type latencyList struct {
	mutex  sync.Mutex
	values []time.Duration
}

func (l *latencyList) add(value time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.values = append(l.values, value)
}

// formatPercentiles returns p50/p99 in milliseconds.
func (l *latencyList) formatPercentiles() string {
	slices.Sort(l.values)
	return fmt.Sprintf("%s/%s", stats.GetPercentile(l.values, 50), stats.GetPercentile(l.values, 99))
}

// period is the time during which one rate is offered. It is measured from measurementTime.
type period struct {
	rate                                int
	startTime, measurementTime, endTime time.Time
	// savedCount is shared by all periods.
	savedCount *atomic.Int64

	failureCount atomic.Int64
	// writeLatencies has those of the saved writes.
	writeLatencies, portLatencies, lateness latencyList
	// sampledFailures has an *atomic.Int64 for each error text.
	sampledFailures sync.Map
	// savedBySecond includes the warm-up. savedPerSecond and cores exclude it.
	savedBySecond  []int64
	savedPerSecond float64
	cores          string
}

func (p *period) recordWrite(dueTime time.Time, lateness time.Duration, err error) {
	if err == nil {
		p.savedCount.Add(1)
	}
	if dueTime.Before(p.measurementTime) {
		return
	}
	if err != nil {
		p.failureCount.Add(1)
	}
	if rand.N(1+p.rate/samplesPerSecond) > 0 {
		return
	}
	p.lateness.add(lateness)
	if err == nil {
		p.writeLatencies.add(time.Since(dueTime))
	} else if rand.N(10) == 0 {
		count, _ := p.sampledFailures.LoadOrStore(variablePattern.ReplaceAllString(err.Error(), "_"), new(atomic.Int64))
		count.(*atomic.Int64).Add(1)
	}
}

// countSaves fills savedBySecond.
func (p *period) countSaves(ctx context.Context) {
	previous := p.savedCount.Load()
	for next := p.startTime.Add(time.Second); !next.After(p.endTime) && notify.Sleep(ctx, time.Until(next)) == nil; {
		count := p.savedCount.Load()
		p.savedBySecond = append(p.savedBySecond, count-previous)
		previous, next = count, next.Add(time.Second)
	}
}

// measureRates offers the rates without a gap, so that a period shows the recovery from the previous one.
func (r *rig) measureRates(ctx context.Context) error {
	var periods []*period
	var savedCount atomic.Int64
	nextTime := time.Now()
	for _, rate := range r.Rates {
		periods = append(periods, &period{
			rate: rate, savedCount: &savedCount,
			startTime: nextTime, measurementTime: nextTime.Add(r.WarmUp), endTime: nextTime.Add(r.WarmUp + r.Duration),
		})
		nextTime = nextTime.Add(r.WarmUp + r.Duration)
	}
	var tasks sync.WaitGroup
	for _, opened := range r.clients {
		changes := &generator{rig: r, client: opened, deletions: make(chan *fathomv1.WriteRequest, maxDeletionBacklog)}
		tasks.Go(func() { changes.run(ctx, periods) })
	}
	errs := make([]error, len(periods))
	for index, current := range periods {
		if notify.Sleep(ctx, time.Until(current.startTime)) != nil {
			break
		}
		tasks.Go(func() { current.countSaves(ctx) })
		tasks.Go(func() { r.runProbes(ctx, current) })
		tasks.Go(func() { errs[index] = r.measureProcesses(ctx, current) })
	}
	tasks.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for _, finished := range periods {
		r.printPeriod(finished)
	}
	return errors.Join(errs...)
}

// measureProcesses fills the cores and savedPerSecond of current, and saves the profiles.
func (r *rig) measureProcesses(ctx context.Context, current *period) (err error) {
	if err := notify.Sleep(ctx, time.Until(current.measurementTime)); err != nil {
		return err
	}
	var profiler sync.WaitGroup
	defer profiler.Wait()
	if r.SavesProfiles {
		profiler.Go(func() { err = r.saveProfiles(ctx, current.rate) })
	}
	startTime, initialCount := time.Now(), current.savedCount.Load()
	before := r.readCPUSeconds(ctx)
	_ = notify.Sleep(ctx, time.Until(current.endTime)) // The caller checks ctx.
	seconds := time.Since(startTime).Seconds()
	current.savedPerSecond = float64(current.savedCount.Load()-initialCount) / seconds
	current.cores = formatCores(before, r.readCPUSeconds(ctx), seconds)
	return
}

func (r *rig) printPeriod(finished *period) {
	r.printf("rate=%d saved=%.0f failed=%d write=%s port=%s late=%s %s", finished.rate, finished.savedPerSecond,
		finished.failureCount.Load(), finished.writeLatencies.formatPercentiles(), finished.portLatencies.formatPercentiles(),
		finished.lateness.formatPercentiles(), finished.cores)
	r.printf("  saved in each second: %v", finished.savedBySecond)
	counts := map[string]int64{}
	for text, count := range finished.sampledFailures.Range {
		counts[text.(string)] = count.(*atomic.Int64).Load()
	}
	for _, text := range slices.Sorted(maps.Keys(counts)) {
		r.printf("  %d sampled failures: %s", counts[text], text)
	}
}
