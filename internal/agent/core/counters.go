package core

import "fathom.example/fathom/internal/network/packet"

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
	counterCount
)

var counterNames = [counterCount]string{
	counterSentGateway:         "sent_gateway_packets",
	counterSentDirect:          "sent_direct_packets",
	counterSentBytes:           "sent_bytes",
	counterDeliveredGateway:    "delivered_gateway_packets",
	counterDeliveredDirect:     "delivered_direct_packets",
	counterDeliveredBytes:      "delivered_bytes",
	counterReturned:            "returned_packets",
	counterHeld:                "held_packets",
	counterConnectionEvictions: "connection_evictions",
	counterDirectFallbacks:     "direct_fallbacks",
	counterGatewayFailures:     "gateway_failures",
}

// DropCounterPrefix precedes the name of a packet.DropReason in the keys of Status.Counters and PortStatus.Counters.
const DropCounterPrefix = "dropped_"

// counters belong to a port, or to the host for events without a port and for removed ports.
type counters struct {
	events [counterCount]uint64
	drops  *[packet.DropReasonCount]uint64 // nil until the first drop
}

func (c *counters) addDrops(reason packet.DropReason, count uint64) {
	if c.drops == nil {
		c.drops = new([packet.DropReasonCount]uint64)
	}
	c.drops[reason] += count
}

func (c *counters) addDeliveries(path Path, packetCount, byteCount int) {
	if path == PathDirect {
		c.events[counterDeliveredDirect] += uint64(packetCount)
	} else {
		c.events[counterDeliveredGateway] += uint64(packetCount)
	}
	c.events[counterDeliveredBytes] += uint64(byteCount)
}

func (c *counters) add(other *counters) {
	for index, count := range other.events {
		c.events[index] += count
	}
	if other.drops != nil {
		for reason, count := range other.drops {
			c.addDrops(packet.DropReason(reason), count)
		}
	}
}

func (c *counters) toMap() map[string]uint64 {
	byName := map[string]uint64{}
	for index, count := range c.events {
		if count != 0 {
			byName[counterNames[index]] = count
		}
	}
	if c.drops != nil {
		for reason, count := range c.drops {
			if count != 0 {
				byName[DropCounterPrefix+packet.DropReason(reason).String()] = count
			}
		}
	}
	return byName
}

// dropOnPort counts a discarded packet of p.
func (m *Machine) dropOnPort(now Time, p *port, reason packet.DropReason) {
	m.countPortDrops(now, p, reason, 1)
}

func (m *Machine) countPortDrops(now Time, p *port, reason packet.DropReason, count int) {
	if reason != packet.DropNone && count > 0 {
		p.counters.addDrops(reason, uint64(count))
		m.report.addDrops(now, p.TenantID, reason, uint64(count))
	}
}

// dropOnHost counts a discarded packet without a local port. tenantID is 0 if the packet was not authenticated.
func (m *Machine) dropOnHost(now Time, tenantID uint64, reason packet.DropReason) {
	m.counters.addDrops(reason, 1)
	m.report.addDrops(now, tenantID, reason, 1)
}

// CountDrops counts packets that the driver discarded: on portID if that is bound to the host, otherwise on the host.
func (m *Machine) CountDrops(now Time, portID uint64, reason packet.DropReason, count uint64) {
	if p := m.ports.Get(portID); p != nil {
		m.countPortDrops(now, p, reason, int(count))
		return
	}
	m.counters.addDrops(reason, count)
	m.report.addDrops(now, 0, reason, count)
}
