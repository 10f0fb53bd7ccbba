// Package timing shows where the time of a run goes: in which hop, in which process, and what its machine was doing.
package timing

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"sync"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/monitor"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

const (
	// collectionInterval is shorter than the time for which a busy process keeps its events.
	collectionInterval = 2 * time.Second
	// Of clockSampleCount round trips, the shortest gives the offset of a process's clock.
	clockSampleCount = 5
)

// Record is what one process has reported. Its events have the harness's clock.
type Record struct {
	Process     inventory.Process
	Events      []*queryv1.HopEvent
	First, Last *daemon.Timing
	// maxClockErrorUs is half of the longest round trip that gave an offset.
	maxClockErrorUs int64
}

// Collect polls each process until ctx ends. It omits the processes that answered fewer than two times.
func Collect(ctx context.Context, processes []inventory.Process) (records []*Record) {
	var collectors sync.WaitGroup
	var mutex sync.Mutex
	for index, process := range processes {
		collectors.Go(func() {
			record := &Record{Process: process}
			delay := collectionInterval * time.Duration(index) / time.Duration(len(processes))
			for ; notify.Sleep(ctx, delay) == nil; delay = collectionInterval {
				_ = record.poll(ctx) // A process may have a fault.
			}
			if record.First != record.Last {
				mutex.Lock()
				defer mutex.Unlock()
				records = append(records, record)
			}
		})
	}
	collectors.Wait()
	return records
}

func (r *Record) poll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, collectionInterval)
	defer cancel()
	offsetUs, err := r.measureClockOffset(ctx)
	if err != nil {
		return err
	}
	afterUs := int64(math.MaxInt64)
	if r.Last != nil {
		afterUs = r.Last.UnixTimeUs
	}
	timing, err := r.fetchTiming(ctx, fmt.Sprintf("after_us=%d", afterUs))
	if err != nil {
		return err
	}
	for _, event := range timing.Events {
		event.UnixTimeUs -= offsetUs
	}
	r.Events = append(r.Events, timing.Events...)
	// A restarted process counts from 0.
	if r.First == nil || timing.UserSeconds < r.Last.UserSeconds {
		r.First = timing
	}
	r.Last = timing
	return nil
}

func (r *Record) measureClockOffset(ctx context.Context) (offsetUs int64, err error) {
	if r.Process.IP.IsLoopback() {
		return 0, nil
	}
	shortestUs := int64(math.MaxInt64)
	for range clockSampleCount {
		start := time.Now()
		timing, err := r.fetchTiming(ctx, "clock")
		if err != nil {
			return 0, err
		}
		if roundTripUs := time.Since(start).Microseconds(); roundTripUs < shortestUs {
			shortestUs = roundTripUs
			offsetUs = timing.UnixTimeUs - start.UnixMicro() - roundTripUs/2
		}
	}
	r.maxClockErrorUs = max(r.maxClockErrorUs, shortestUs/2)
	return offsetUs, nil
}

func (r *Record) fetchTiming(ctx context.Context, query string) (*daemon.Timing, error) {
	content, err := monitor.Fetch(ctx, r.Process, daemon.TimingPath+"?"+query)
	if err != nil {
		return nil, err
	}
	timing := &daemon.Timing{}
	return timing, json.Unmarshal(content, timing)
}
