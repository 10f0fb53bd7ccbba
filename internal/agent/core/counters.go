package core

import (
	"maps"
	"strings"

	"fathom.example/fathom/internal/network/packet"
)

// counter names an event other than a drop.
type counter uint8

const (
	counterSentGateway counter = iota
	counterSentDirect
	counterSentBytes
	counterDeliveredGateway
	counterDeliveredDirect
	counterDeliveredBytes
	counterReturned
	counterHeld
	counterConnectionEvictions
	counterDirectFallbacks
	counterGatewayFailures
	counterHintedPorts
	counterDNSQueries
	counterDNSRetries
	counterDNSForwarded
	counterDNSRefusals
	counterDNSFailures
	counterBackendRefusals
	counterCount
)

// Event describes a counter other than that of a drop reason.
type Event struct {
	Name string
	// Unit is UnitPackets, UnitBytes or empty.
	Unit string
}

// Units of an Event.
const (
	UnitPackets = "packets"
	UnitBytes   = "bytes"
)

var events = [counterCount]Event{
	counterSentGateway:         {"sent_gateway", UnitPackets},
	counterSentDirect:          {"sent_direct", UnitPackets},
	counterSentBytes:           {"sent", UnitBytes},
	counterDeliveredGateway:    {"delivered_gateway", UnitPackets},
	counterDeliveredDirect:     {"delivered_direct", UnitPackets},
	counterDeliveredBytes:      {"delivered", UnitBytes},
	counterReturned:            {"returned", UnitPackets},
	counterHeld:                {"held", UnitPackets},
	counterConnectionEvictions: {Name: "connection_evictions"},
	counterDirectFallbacks:     {Name: "direct_fallbacks"},
	counterGatewayFailures:     {Name: "gateway_failures"},
	counterHintedPorts:         {Name: "hinted_ports"},
	counterDNSQueries:          {Name: "dns_queries"},
	counterDNSRetries:          {Name: "dns_retries"},
	counterDNSForwarded:        {Name: "dns_forwarded"},
	counterDNSRefusals:         {Name: "dns_refusals"},
	counterDNSFailures:         {Name: "dns_failures"},
	counterBackendRefusals:     {"backend_refused", UnitPackets},
}

// Counters belong to a port, or to the host for events without a port and for removed ports.
type Counters struct {
	events [counterCount]uint64
	drops  *[packet.DropReasonCount]uint64 // nil until the first drop
}

func (c *Counters) addDrops(reason packet.DropReason, count uint64) {
	if c.drops == nil {
		c.drops = new([packet.DropReasonCount]uint64)
	}
	c.drops[reason] += count
}

func (c *Counters) addDeliveries(path Path, packetCount, byteCount int) {
	if path == PathDirect {
		c.events[counterDeliveredDirect] += uint64(packetCount)
	} else {
		c.events[counterDeliveredGateway] += uint64(packetCount)
	}
	c.events[counterDeliveredBytes] += uint64(byteCount)
}

// Add adds the counts of other.
func (c *Counters) Add(other *Counters) {
	for index, count := range other.events {
		c.events[index] += count
	}
	if other.drops != nil {
		for reason, count := range other.drops {
			c.addDrops(packet.DropReason(reason), count)
		}
	}
}

// IterateEvents iterates over all events with their counts.
func (c *Counters) IterateEvents(yield func(Event, uint64) bool) {
	for index, count := range c.events {
		if !yield(events[index], count) {
			return
		}
	}
}

// GetDropCount returns the number of packets that were dropped for reason.
func (c *Counters) GetDropCount(reason packet.DropReason) uint64 {
	if c.drops == nil {
		return 0
	}
	return c.drops[reason]
}

// IndexByName returns the nonzero counters under the names that the agent's API uses.
func (c *Counters) IndexByName() map[string]uint64 {
	byName := map[string]uint64{}
	for event, count := range c.IterateEvents {
		byName[strings.TrimSuffix(event.Name+"_"+event.Unit, "_")] = count
	}
	for reason := range packet.DropReason(packet.DropReasonCount) {
		byName["dropped_"+reason.String()] = c.GetDropCount(reason)
	}
	maps.DeleteFunc(byName, func(_ string, count uint64) bool { return count == 0 })
	return byName
}

// dropOnPort counts a discarded packet of p.
func (h *hostTables) dropOnPort(now Time, p *port, reason packet.DropReason) {
	h.countPortDrops(now, p, reason, 1)
}

func (h *hostTables) countPortDrops(now Time, p *port, reason packet.DropReason, count int) {
	if reason != packet.DropNone && count > 0 {
		p.counters.addDrops(reason, uint64(count))
		h.report.addDrops(now, p.TenantID, reason, uint64(count))
	}
}

// dropOnHost counts a discarded packet without a local port. tenantID is 0 if the packet was not authenticated.
func (h *hostTables) dropOnHost(now Time, tenantID uint64, reason packet.DropReason) {
	h.counters.addDrops(reason, 1)
	h.report.addDrops(now, tenantID, reason, 1)
}

// CountDrops counts packets that the driver discarded: on portID if that is bound to the host, otherwise on the host.
func (h *hostTables) CountDrops(now Time, portID uint64, reason packet.DropReason, count uint64) {
	if p := h.ports.Get(portID); p != nil {
		h.countPortDrops(now, p, reason, int(count))
		return
	}
	h.counters.addDrops(reason, count)
	h.report.addDrops(now, 0, reason, count)
}
