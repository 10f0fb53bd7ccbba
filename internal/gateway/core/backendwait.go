package core

// The absence of a mark says nothing about a backend whose host has not been queried: after the start of a watch, a new
// binding or a pause of the gateway. A packet that another backend could take waits for the host's answer, or for its mark.

import (
	"cmp"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// maxRoundAge is the time since the last round of a watch after which its answers are outdated.
	maxRoundAge = time.Second
	// waitingLimitBytes bounds the memory of the packets that wait. Those for one backend can use at most half.
	waitingLimitBytes = 16 << 20
)

// waitingPackets are those for one backend.
type waitingPackets struct {
	binding geneve.Binding
	queue   packetQueue
}

func (w *balancerWatch) isOutdated(now time.Time) bool {
	return now.UnixNano()-w.roundAt.Load() > int64(maxRoundAge)
}

// isVerified reports whether the mark of binding, or its absence, is the result of recent queries.
func (w *balancerWatch) isVerified(now time.Time, binding geneve.Binding) bool {
	verified := w.verified.Load()
	if verified == nil || w.isOutdated(now) {
		return false
	}
	index, isFound := slices.BinarySearchFunc(*verified, binding.PortID, func(candidate geneve.Binding, portID uint64) int {
		return cmp.Compare(candidate.PortID, portID)
	})
	return isFound && (*verified)[index] == binding
}

// holdForBackend returns true if it has queued or dropped the packet of current.
func (f *Forwarder) holdForBackend(now time.Time, current *job) bool {
	m, binding := &f.gateway.backendMarks, current.verdict.destination
	watch := m.findWatch(current.verdict.balancerID)
	// Another Forwarder may have marked the backend since the verdict.
	if watch == nil || watch.isVerified(now, binding) &&
		(current.verdict.balancing&geneve.Final != 0 || watch.getMark(binding) != policy.BackendSilent || !current.readSelector().IsOpening) {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := slices.IndexFunc(watch.waiting, func(waiting waitingPackets) bool { return waiting.binding == binding })
	if index < 0 {
		index, watch.waiting = len(watch.waiting), append(watch.waiting, waitingPackets{binding: binding})
		m.wakeWatch(watch)
	}
	if queue := &watch.waiting[index].queue; m.waitingMemory.hasCapacity(queue, waitingLimitBytes) {
		m.waitingMemory.push(queue, current.sender, current.datagram).expiresAt = now.Add(HoldTimeout)
		f.Counters.Held.Add(1)
	} else {
		f.drops.add(current.header.TenantID, packet.DropHoldOverflow)
	}
	return true
}

// wakeWatch makes the next Poll call serveWaitingPackets for watch. The caller holds m.mutex.
func (m *backendMarks) wakeWatch(watch *balancerWatch) {
	if !watch.isWoken && len(watch.waiting) > 0 {
		watch.isWoken, m.woken = true, append(m.woken, watch)
		m.hasWoken.Store(true)
	}
}

func (m *backendMarks) getWaitingCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.waitingMemory.packetCount
}

// serveWaitingPackets queries the new backends for which packets wait, and decides the packets again that need not wait any longer.
func (f *Forwarder) serveWaitingPackets(now time.Time) {
	f.updateKeys()
	released := slices.DeleteFunc(f.takeReleasedPackets(now), func(queued *queuedPacket) bool {
		isExpired := now.After(queued.expiresAt)
		if isExpired {
			var header geneve.Header
			_ = header.Decode(queued.data) // It succeeded before the packet was queued.
			f.drops.add(header.TenantID, packet.DropHoldTimeout)
		}
		return isExpired
	})
	f.forwardQueued(now, released)
}

func (f *Forwarder) takeReleasedPackets(now time.Time) (released []*queuedPacket) {
	m := &f.gateway.backendMarks
	f.gateway.config.StateReadLock.Lock()
	defer f.gateway.config.StateReadLock.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, watch := range m.woken {
		watch.isWoken = false
		isWatched := m.findWatch(watch.balancerID) == watch && f.readBackends(watch)
		watch.waiting = slices.DeleteFunc(watch.waiting, func(waiting waitingPackets) bool {
			backend := watch.findBackend(waiting.binding.PortID)
			if isWatched && backend != nil && backend.binding == waiting.binding && !watch.isVerified(now, waiting.binding) {
				if backend.minToken == 0 && backend.host.IsValid() {
					f.queryBackend(watch, backend, m.makeToken(now))
				}
				return false
			}
			for waiting.queue.packetCount > 0 {
				released = append(released, m.waitingMemory.pop(&waiting.queue))
			}
			return true
		})
	}
	m.woken = nil
	m.hasWoken.Store(false)
	return released
}

// readBackends is balancerWatch.readBackends for a caller that holds the state lock and backendMarks.mutex.
func (f *Forwarder) readBackends(watch *balancerWatch) (exists bool) {
	previousCount := len(watch.backends)
	f.gateway.failures.Run(containment.StagePacket, watch.tenantID, func() { exists = watch.readBackends(f.gateway.config.State) })
	f.gateway.backendMarks.budget.addBackends(watch.tenantID, len(watch.backends)-previousCount)
	return exists
}
