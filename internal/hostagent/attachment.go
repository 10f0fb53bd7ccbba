package hostagent

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"fathom.example/fathom/internal/agent"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/guest"
	"fathom.example/fathom/internal/guest/device"
	"fathom.example/fathom/internal/packet"
)

// sendBatchSize is the number of packets after which decoding pauses to send them, while they are in the CPU's cache.
const sendBatchSize = 64

var (
	batchPool   = sync.Pool{New: func() any { return new(guest.Batch) }}
	encoderPool = sync.Pool{New: func() any { return new(guest.Encoder) }}
)

// attachment moves packets between one guest's device and the host.
type attachment struct {
	device *device.Device
	socket *device.Socket
	link   guest.Link
	host   *agent.Host
	// endpoint is not for Deliver, which can run before it is set.
	endpoint *agent.Endpoint
	macQuery rate.Sometimes
}

// openAttachment delivers packets to the guest from now on. The guest's frames queue until forwardFrames runs.
// port is nil if it is not bound to the host.
func openAttachment(host *agent.Host, guestDevice *device.Device, port *core.Port) (*attachment, error) {
	socket, err := guestDevice.OpenSocket()
	if err != nil {
		return nil, err
	}
	a := &attachment{device: guestDevice, socket: socket, host: host, macQuery: rate.Sometimes{Interval: 200 * time.Millisecond}}
	a.setPort(port)
	if a.endpoint, err = host.Attach(guestDevice.PortID, a); err != nil {
		socket.Close()
		return nil, err
	}
	return a, nil
}

func (a *attachment) setPort(port *core.Port) {
	a.link.SetPort(port)
	a.sendAnnouncements()
}

// sendAnnouncements counts no drops, because the guest need not be running.
func (a *attachment) sendAnnouncements() { a.socket.WriteFrames(a.link.BuildAnnouncements()) }

// forwardFrames handles the guest's frames until close.
func (a *attachment) forwardFrames() {
	a.socket.ReadFrames(func(frames [][]byte) {
		batch := batchPool.Get().(*guest.Batch)
		defer batchPool.Put(batch)
		for index, frame := range frames {
			if reason := a.link.Decode(frame, batch); reason != packet.DropNone {
				a.countDrops(reason, 1)
			}
			if len(batch.Packets) >= sendBatchSize || index == len(frames)-1 {
				a.flushBatch(batch)
			}
		}
	})
}

func (a *attachment) flushBatch(batch *guest.Batch) {
	if len(batch.Packets) > 0 {
		a.endpoint.Send(batch.Packets)
	}
	if len(batch.Replies) > 0 {
		a.countDrops(packet.DropGuestQueue, a.socket.WriteFrames(batch.Replies))
	}
	batch.Reset()
}

// Deliver implements agent.Attachment.
func (a *attachment) Deliver(deliveries []core.Delivery) {
	mac, isLearned := a.link.GetGuestMAC()
	if !isLearned {
		a.macQuery.Do(a.sendAnnouncements)
	}
	encoder := encoderPool.Get().(*guest.Encoder)
	defer encoderPool.Put(encoder)
	a.countDrops(packet.DropGuestQueue, a.socket.WriteFrames(encoder.Encode(mac, deliveries)))
}

func (a *attachment) countDrops(reason packet.DropReason, count int) {
	if count > 0 {
		a.host.CountDrops(a.device.PortID, reason, uint64(count))
	}
}

// pollDevice counts the frames that the kernel dropped, and reports whether the device has been deleted.
func (a *attachment) pollDevice() (isDeleted bool) {
	overflowCount, isDeleted := a.socket.Poll()
	a.countDrops(packet.DropSocketOverflow, overflowCount)
	return isDeleted
}

// close stops forwarding and leaves the device as it is.
func (a *attachment) close() {
	a.endpoint.Detach()
	a.socket.Close()
}
