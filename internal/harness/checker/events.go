package checker

import (
	"fmt"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

// readSharedEvents reads what all partitions need: clock samples, faults, flow definitions and the tenant of each port.
func (c *checker) readSharedEvents() error {
	eventsBySource := map[*source][]*simv1.Event{}
	err := runParallel(c, splitFiles(c.sources.all), func(part filePart, _ *tally) error {
		var events []*simv1.Event
		var ports []issuedPort
		endTime, err := part.Read(history.Visitor{Event: func(event *simv1.Event) {
			if !history.IsOfTenant(event) {
				events = append(events, event)
			}
			ports = appendIssuedPorts(ports, event.GetWrite())
		}})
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
		for _, port := range ports {
			c.addIssuedPort(port)
		}
		eventsBySource[part.origin] = append(eventsBySource[part.origin], events...)
		return err
	})
	if err != nil {
		return err
	}
	c.sources.calibrateClocks()
	if err := c.addEvents(eventsBySource); err != nil {
		return err
	}
	c.faults = newFaultSchedule(c.recordedFaults, &c.sources, c.topology)
	c.pairFlows()
	return nil
}

// readTenantEvents reads the API calls, attachments and removals of the current partition.
func (c *checker) readTenantEvents() error {
	c.tenants = map[uint64]*tenant{}
	eventsBySource := map[*source][]*simv1.Event{}
	err := runParallel(c, splitFiles(c.sources.all), func(part filePart, _ *tally) error {
		var events []*simv1.Event
		_, err := part.Read(history.Visitor{
			SelectsTenant: c.partition.contains, Event: func(event *simv1.Event) { events = append(events, event) },
		})
		c.mutex.Lock()
		defer c.mutex.Unlock()
		eventsBySource[part.origin] = append(eventsBySource[part.origin], events...)
		return err
	})
	if err != nil {
		return err
	}
	return c.addEvents(eventsBySource)
}

type issuedPort struct{ portID, tenantID uint64 }

// appendIssuedPorts appends the ports that write, which may be nil, created.
func appendIssuedPorts(ports []issuedPort, write *simv1.Write) []issuedPort {
	if write.GetOutcome() != simv1.Outcome_OUTCOME_SAVED || len(write.Results) != len(write.Operations) {
		return ports
	}
	for index, operation := range write.Operations {
		if operation.GetCreatePort() != nil {
			ports = append(ports, issuedPort{write.Results[index].GetPort().GetId(), write.TenantId})
		}
	}
	return ports
}

func (c *checker) addIssuedPort(port issuedPort) {
	if other, isIssued := c.portTenants[port.portID]; isIssued && other != port.tenantID {
		c.total.addViolation(PromiseDurability, 0, func() string {
			return fmt.Sprintf("port ID %d was issued in tenants %d and %d", port.portID, min(other, port.tenantID),
				max(other, port.tenantID))
		})
	}
	c.portTenants[port.portID] = port.tenantID
}

func (c *checker) addEvents(eventsBySource map[*source][]*simv1.Event) error {
	for origin, events := range eventsBySource {
		for _, event := range events {
			origin.convertCallTimes(event)
			if err := c.addEvent(event, origin); err != nil {
				return fmt.Errorf("history of %s: %w", origin.name, err)
			}
		}
	}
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
	case *simv1.Event_Restore:
		c.restores = append(c.restores, record.Restore)
	case *simv1.Event_Topology:
		c.topology = record.Topology
	case *simv1.Event_Fault:
		c.recordedFaults = append(c.recordedFaults, recordedFault{record.Fault, origin})
	case *simv1.Event_NameQuery:
		owner := c.getOrAddTenant(record.NameQuery.TenantId)
		owner.nameQueries = append(owner.nameQueries, record.NameQuery)
	case *simv1.Event_OutsideSocket:
		return c.addSocket(record.OutsideSocket)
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
