package core

import (
	"sync"
	"sync/atomic"

	"fathom.example/fathom/internal/network/namequery"
	"fathom.example/fathom/internal/network/packet"
)

// MaxDropKeyCount bounds the drop counters of one Forwarder. Beyond it, the count of an arbitrary
// key moves to tenant 0, so the total of each reason stays exact.
const MaxDropKeyCount = 32768

// Counters count a Forwarder's packets since its start.
type Counters struct {
	// Received counts authenticated data packets.
	Received atomic.Uint64
	// Forwarded and ForwardedBytes count packets sent to their destination host, and their IP bytes.
	Forwarded      atomic.Uint64
	ForwardedBytes atomic.Uint64
	// Returned counts the received packets that a destination host had sent back.
	Returned atomic.Uint64
	// Held counts packets that waited for a newer version.
	Held atomic.Uint64
	// Passed counts packets sent to a peer gateway.
	Passed atomic.Uint64
	// Answered counts answers to probes, confirmation requests and version queries.
	Answered atomic.Uint64
	// Refused counts the packets that a load balancer's backend has sent back for the next one, and FinalAttempts those that
	// no backend has accepted, and that one of them must take.
	Refused, FinalAttempts atomic.Uint64
	// Inbound counts the packets that were read from the uplink, and Outbound those that were written to it.
	Inbound, Outbound atomic.Uint64
	// NameAnswers counts the answers to name queries by their status.
	NameAnswers [namequery.StatusCount]atomic.Uint64
}

type dropCounters struct {
	mutex  sync.Mutex
	counts packet.DropCounters
}

func (d *dropCounters) add(tenantID uint64, reason packet.DropReason) {
	d.addCount(packet.DropKey{TenantID: tenantID, Reason: reason}, 1)
}

func (d *dropCounters) addCount(key packet.DropKey, count uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.counts.Add(key, count)
}

// CountOverloadDrops records packets of a flooding tenant that were dropped before they reached the Forwarder.
func (f *Forwarder) CountOverloadDrops(tenantID, count uint64) {
	f.drops.addCount(packet.DropKey{TenantID: tenantID, Reason: packet.DropOverload}, count)
}

// AddDropCounts adds the Forwarder's drop counters to totals. It may be called from any goroutine.
func (f *Forwarder) AddDropCounts(totals map[packet.DropKey]uint64) {
	f.drops.mutex.Lock()
	defer f.drops.mutex.Unlock()
	for key, count := range f.drops.counts.All() {
		totals[key] += count
	}
}
