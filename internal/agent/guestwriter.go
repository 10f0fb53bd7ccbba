package agent

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// A packet waits at most resolutionTimeout for the guest to name the MAC of its destination, and is then sent to
	// the guest's default MAC. That also happens when more than maxWaitingBytes wait.
	resolutionTimeout = 50 * time.Millisecond
	maxWaitingBytes   = 1 << 20
	// minQueryInterval is the time after which the queries for waiting packets may be repeated.
	minQueryInterval = time.Millisecond
)

type packetEncoder struct {
	guest.Encoder
	packets [][]byte
}

var encoderPool = sync.Pool{New: func() any { return new(packetEncoder) }}

// frameWriter is the part of a device.Socket that a guestWriter uses.
type frameWriter interface {
	WriteFrames(frames []guest.Frame) (droppedCount int)
}

// guestWriter sends IP packets to a guest, each to the MAC of its destination. It is safe for concurrent use.
type guestWriter struct {
	neighbors  *guest.NeighborTable
	socket     frameWriter
	countDrops func(reason packet.DropReason, count int)

	// macMutex is held for reading from the lookup of a MAC until the write to it.
	macMutex       sync.RWMutex
	isReplacingMAC bool

	// waitingBytes is the size of waiting. It is written with mutex held.
	waitingBytes atomic.Int64
	mutex        sync.Mutex
	waiting      guest.Batch
	timer        *time.Timer
	queriedAt    time.Time
}

// writeDeliveries is writePackets for the packets of deliveries.
func (w *guestWriter) writeDeliveries(deliveries []core.Delivery) {
	encoder := encoderPool.Get().(*packetEncoder)
	encoder.TrustsChecksums = true
	for _, delivery := range deliveries {
		encoder.packets = append(encoder.packets, delivery.Packet)
		encoder.TrustsChecksums = encoder.TrustsChecksums && delivery.HasValidChecksum
	}
	w.writePackets(&encoder.Encoder, encoder.packets)
	encoder.packets = encoder.packets[:0]
	encoderPool.Put(encoder)
}

// writePackets neither blocks nor retains packets, and keeps their order.
func (w *guestWriter) writePackets(encoder *guest.Encoder, packets [][]byte) {
	if w.waitingBytes.Load() == 0 {
		packets = w.writeUntilUnresolved(encoder, packets, w.resolveMAC)
	}
	if len(packets) == 0 {
		return
	}
	w.mutex.Lock()
	if len(w.waiting.Packets) == 0 {
		w.timer = time.AfterFunc(resolutionTimeout, w.expirePackets)
	}
	for _, data := range packets {
		w.waiting.AddCopy(data)
		w.waitingBytes.Add(int64(len(data)))
	}
	w.mutex.Unlock()
	w.releasePackets()
	if w.waitingBytes.Load() > maxWaitingBytes {
		w.expirePackets()
	}
}

// releasePackets sends the waiting packets whose MAC has been learned, and queries for the next one.
func (w *guestWriter) releasePackets() {
	if w.waitingBytes.Load() == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeWaitingPackets(w.resolveMAC)
	if queries := w.neighbors.BuildQueries(); len(queries) > 0 && time.Since(w.queriedAt) >= minQueryInterval {
		w.queriedAt = time.Now()
		w.socket.WriteFrames(queries)
	}
}

// expirePackets sends all waiting packets.
func (w *guestWriter) expirePackets() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeWaitingPackets(func(destination netip.Addr) (guest.MAC, bool) {
		mac, _ := w.neighbors.ResolveMAC(destination)
		return mac, true
	})
	w.neighbors.ExpireQueries()
}

// replaceMAC is a device.MACReplacer. Packets wait during change as for an unknown MAC, and their senders do not block.
func (w *guestWriter) replaceMAC(oldMAC, newMAC guest.MAC, change func() error) error {
	w.setReplacingMAC(true)
	err := change()
	if err == nil {
		w.neighbors.ReplaceMAC(oldMAC, newMAC)
	}
	w.setReplacingMAC(false)
	w.releasePackets()
	return err
}

func (w *guestWriter) setReplacingMAC(isReplacing bool) {
	w.macMutex.Lock()
	defer w.macMutex.Unlock()
	w.isReplacingMAC = isReplacing
}

// resolveMAC requires macMutex.
func (w *guestWriter) resolveMAC(destination netip.Addr) (mac guest.MAC, isResolved bool) {
	mac, isResolved = w.neighbors.ResolveMAC(destination)
	return mac, isResolved && !w.isReplacingMAC
}

// macResolver is guest.NeighborTable.ResolveMAC.
type macResolver func(destination netip.Addr) (mac guest.MAC, isResolved bool)

func (w *guestWriter) writeWaitingPackets(resolveMAC macResolver) {
	remaining := w.writeUntilUnresolved(new(guest.Encoder), w.waiting.Packets, resolveMAC)
	if len(remaining) < len(w.waiting.Packets) {
		w.queriedAt = time.Time{} // The next packet needs another query.
	}
	w.waiting.Packets = remaining
	if len(remaining) == 0 {
		w.timer.Stop()
		w.waiting = guest.Batch{}
		w.waitingBytes.Store(0)
	}
}

// writeUntilUnresolved sends packets up to the first whose MAC is unknown, and returns the rest.
func (w *guestWriter) writeUntilUnresolved(encoder *guest.Encoder, packets [][]byte, resolveMAC macResolver) [][]byte {
	w.macMutex.RLock()
	defer w.macMutex.RUnlock()
	for len(packets) > 0 {
		mac, count := measureRun(packets, resolveMAC)
		if count == 0 {
			break
		}
		w.countDrops(packet.DropGuestQueue, w.socket.WriteFrames(encoder.Encode(mac, packets[:count])))
		packets = packets[count:]
	}
	return packets
}

// measureRun returns the number of leading packets that resolve to one MAC, and that MAC.
func measureRun(packets [][]byte, resolveMAC macResolver) (mac guest.MAC, count int) {
	var previous netip.Addr
	for index, data := range packets {
		destination := guest.GetDestination(data)
		if destination == previous {
			continue
		}
		resolved, isResolved := resolveMAC(destination)
		if !isResolved || index > 0 && resolved != mac {
			return mac, index
		}
		mac = resolved
		previous = destination
	}
	return mac, len(packets)
}
