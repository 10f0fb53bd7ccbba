// Package checker judges a recorded history against the promises in
// docs/guarantees.md. It has its own reference model of routing and firewall
// semantics and shares no logic with the product.
//
// Check reads the events that all tenants share. Then, for each partition of the
// tenants, it reads their events; builds every version of each tenant from the API
// writes and judges the API history; reads and judges the version reports; and
// judges the packets, flow by flow.
package checker

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

// checker holds what the stages of one Check call share. All times in it are on the driver's clock.
type checker struct {
	options Options
	sources sourceSet
	faults  faultSchedule
	// recordedFaults holds the faults until the clocks are calibrated.
	recordedFaults []recordedFault
	// tenants holds those of partition.
	tenants   map[uint64]*tenant
	partition tenantPartition
	// portTenants maps each port ID of the API history to its tenant ID.
	portTenants map[uint64]uint64
	flows       map[uint64]*flowDefinition
	// openerFlowIDs maps the ID of each flow that is the server's side of a TCP connection to that of its opener.
	openerFlowIDs map[uint64]uint64
	restores      []*simv1.Restore
	// fenceConfirmations holds, by host, when the API first said that its fence was confirmed.
	fenceConfirmations map[uint32]int64
	// topology is nil if the history does not state it.
	topology *simv1.Topology
	outsideHistory

	mutex sync.Mutex
	total tally
}

// Check judges the history files in directory. The error is for a history that
// cannot be read or is inconsistent; broken promises are in the result.
func Check(directory string, options Options) (*Result, error) {
	files, err := history.ListFiles(directory)
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("directory %q: no %s files", directory, history.FileExtension)
	}
	c := &checker{
		options:     options,
		sources:     newSourceSet(files),
		portTenants: map[uint64]uint64{},
		flows:       map[uint64]*flowDefinition{},

		fenceConfirmations: map[uint32]int64{},
	}
	if err := c.readSharedEvents(); err != nil {
		return nil, err
	}
	partitionCount := countPartitions(files, options.MemoryBytes)
	stages := []func() error{c.readTenantEvents, c.verifyAPIHistory, c.verifyReports, c.verifyNameQueries, c.verifyPackets}
	if c.hasOutside() {
		// A flow from the outside reaches each tenant that holds its address in turn.
		partitionCount = 1
		c.indexConnectionStarts()
		stages = append(slices.Insert(stages, 2, c.verifyHoldings), c.verifyMappings)
	}
	for index := range partitionCount {
		c.partition = tenantPartition{index, partitionCount}
		for _, stage := range stages {
			if err := stage(); err != nil {
				return nil, err
			}
		}
		c.tenants = nil
		for _, origin := range c.sources.simulators {
			origin.reports = nil
		}
	}
	c.verifyLateRemovals()
	return c.total.buildResult(), nil
}

// listTenants returns the tenants, those with the most versions first.
func (c *checker) listTenants() []*tenant {
	return slices.SortedFunc(maps.Values(c.tenants), func(a, b *tenant) int {
		return len(b.savedWrites) + len(b.commits) - len(a.savedWrites) - len(a.commits)
	})
}

// runParallel calls judge for each item on all cores, adds the tallies to c.total, and returns the first error.
func runParallel[Item any](c *checker, items []Item, judge func(Item, *tally) error) error {
	return runWorkers(c, make([]struct{}, runtime.GOMAXPROCS(0)), items,
		func(_ *struct{}, item Item, findings *tally) error {
			return judge(item, findings)
		})
}

// runWorkers is runParallel with one goroutine for each element of workers.
func runWorkers[Worker, Item any](
	c *checker, workers []Worker, items []Item, judge func(*Worker, Item, *tally) error,
) error {
	var group sync.WaitGroup
	var nextIndex atomic.Int64
	var firstErr atomic.Pointer[error]
	for workerIndex := range workers {
		group.Go(func() {
			var partial tally
			for index := nextIndex.Add(1) - 1; index < int64(len(items)); index = nextIndex.Add(1) - 1 {
				if err := judge(&workers[workerIndex], items[index], &partial); err != nil {
					firstErr.CompareAndSwap(nil, &err)
				}
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.total.merge(&partial)
		})
	}
	group.Wait()
	if err := firstErr.Load(); err != nil {
		return *err
	}
	return nil
}
