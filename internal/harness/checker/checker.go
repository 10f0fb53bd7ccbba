// Package checker judges a recorded history against the promises in
// docs/guarantees.md. It has its own reference model of routing and firewall
// semantics and shares no logic with the product.
//
// Check works in four stages: it reads the events; builds every version of each
// tenant from the API writes and judges the API history; reads and judges the
// version reports; and judges the packets, flow by flow.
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
	tenants        map[uint64]*tenant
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
		options: options,
		sources: newSourceSet(files),
		tenants: map[uint64]*tenant{},
		flows:   map[uint64]*flowDefinition{},

		fenceConfirmations: map[uint32]int64{},
	}
	for _, stage := range []func() error{c.readEvents, c.verifyAPIHistory, c.verifyReports, c.verifyPackets} {
		if err := stage(); err != nil {
			return nil, err
		}
	}
	return c.total.buildResult(), nil
}

// readEvents reads the API calls, flow definitions, clock samples and faults.
func (c *checker) readEvents() error {
	eventsBySource := map[*source][]*simv1.Event{}
	err := runParallel(c, splitFiles(c.sources.all), func(part filePart, _ *tally) error {
		var events []*simv1.Event
		endTime, err := part.Read(history.Visitor{Event: func(event *simv1.Event) { events = append(events, event) }})
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if endTime != 0 {
			part.origin.fileEndTimes[part.fileIndex] = endTime
		}
		for _, event := range events {
			if sample := event.GetClockSample(); sample != nil {
				c.sources.addClockSample(sample)
			}
		}
		eventsBySource[part.origin] = append(eventsBySource[part.origin], events...)
		return err
	})
	if err != nil {
		return err
	}
	c.sources.calibrateClocks()
	for origin, events := range eventsBySource {
		for _, event := range events {
			origin.convertCallTimes(event)
			if err := c.addEvent(event, origin); err != nil {
				return fmt.Errorf("history of %s: %w", origin.name, err)
			}
		}
	}
	c.faults = newFaultSchedule(c.recordedFaults, &c.sources, c.topology)
	return nil
}

func (c *checker) addEvent(event *simv1.Event, origin *source) error {
	if c.options.VisitEvent != nil {
		c.options.VisitEvent(event)
	}
	switch record := event.Event.(type) {
	case *simv1.Event_Write:
		c.addWrite(record.Write)
	case *simv1.Event_Read:
		c.total.ReadCount++
		owner := c.getOrAddTenant(record.Read.TenantId)
		owner.reads = append(owner.reads, record.Read)
	case *simv1.Event_Wait:
		c.total.WaitCount++
		owner := c.getOrAddTenant(record.Wait.TenantId)
		owner.waits = append(owner.waits, record.Wait)
	case *simv1.Event_PortRemoval:
		owner := c.getOrAddTenant(record.PortRemoval.TenantId)
		owner.portRemovals = append(owner.portRemovals, record.PortRemoval)
	case *simv1.Event_PortAttachment:
		attached := record.PortAttachment
		owner := c.getOrAddTenant(attached.TenantId)
		owner.attachments = append(owner.attachments, attachment{binding{attached.Host, attached.BoundVersion}, attached.Time})
	case *simv1.Event_FenceConfirmation:
		c.addFenceConfirmation(record.FenceConfirmation, origin)
	case *simv1.Event_ClockSample:
		c.sources.addClockSample(record.ClockSample)
	case *simv1.Event_Restore:
		c.restores = append(c.restores, record.Restore)
	case *simv1.Event_Topology:
		c.topology = record.Topology
	case *simv1.Event_Fault:
		c.recordedFaults = append(c.recordedFaults, recordedFault{record.Fault, origin})
	case *simv1.Event_Flow:
		return c.addFlow(record.Flow)
	}
	return nil
}

func (c *checker) addWrite(write *simv1.Write) {
	c.total.WriteCount++
	if write.TenantId == 0 || write.Outcome == simv1.Outcome_OUTCOME_NOT_SAVED {
		return
	}
	owner := c.getOrAddTenant(write.TenantId)
	if write.Outcome == simv1.Outcome_OUTCOME_SAVED {
		owner.savedWrites = append(owner.savedWrites, write)
	} else {
		owner.unknownInvokeTimes = append(owner.unknownInvokeTimes, write.InvokeTime)
	}
}

func (c *checker) getOrAddTenant(tenantID uint64) *tenant {
	if c.tenants[tenantID] == nil {
		c.tenants[tenantID] = &tenant{id: tenantID}
	}
	return c.tenants[tenantID]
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
