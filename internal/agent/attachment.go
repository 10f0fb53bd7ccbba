package agent

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/agent/guest/device"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/network/packet"
)

var encoderPool = sync.Pool{New: func() any { return new(guest.Encoder) }}

// attachment moves packets between one guest's device and the host.
type attachment struct {
	device *device.Device
	socket *device.Socket
	link   guest.Link
	host   *host.Host
	// endpoint is not for Deliver, which can run before it is set.
	endpoint *host.Endpoint
	macQuery rate.Sometimes

	outbound, inbound *stage
}

// openAttachment delivers packets to the guest from now on. The guest's frames queue until forwardFrames runs.
// port is nil if it is not bound to the host.
func openAttachment(host *host.Host, guestDevice *device.Device, port *core.Port) (*attachment, error) {
	socket, err := guestDevice.OpenSocket()
	if err != nil {
		return nil, err
	}
	a := &attachment{device: guestDevice, socket: socket, host: host, macQuery: rate.Sometimes{Interval: 200 * time.Millisecond}}
	a.outbound, a.inbound = startStage(func(batch *guest.Batch) { a.endpoint.Send(batch.Packets) }), startStage(a.writePackets)
	a.setPort(port)
	if a.endpoint, err = host.Attach(guestDevice.PortID, a); err != nil {
		a.closeSocket()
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
		for len(frames) > 0 {
			batch := batchPool.Get().(*guest.Batch)
			for ; len(frames) > 0 && len(batch.Packets) < fullBatchSize; frames = frames[1:] {
				if reason := a.link.Decode(frames[0], batch); reason != packet.DropNone {
					a.countDrops(reason, 1)
				}
			}
			if len(batch.Replies) > 0 {
				a.countDrops(packet.DropGuestQueue, a.socket.WriteFrames(batch.Replies))
			}
			a.outbound.submit(batch)
		}
	})
}

// Deliver implements host.Attachment. It can wait for the inbound stage, which never blocks.
func (a *attachment) Deliver(deliveries []core.Delivery) {
	batch := batchPool.Get().(*guest.Batch)
	for _, delivery := range deliveries {
		batch.AddCopy(delivery.Packet)
	}
	a.inbound.submit(batch)
}

func (a *attachment) writePackets(batch *guest.Batch) {
	mac, isLearned := a.link.GetGuestMAC()
	if !isLearned {
		a.macQuery.Do(a.sendAnnouncements)
	}
	encoder := encoderPool.Get().(*guest.Encoder)
	defer encoderPool.Put(encoder)
	a.countDrops(packet.DropGuestQueue, a.socket.WriteFrames(encoder.Encode(mac, batch.Packets)))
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
	a.closeSocket()
}

func (a *attachment) closeSocket() {
	a.socket.Close()
	a.outbound.stop()
	a.inbound.stop()
}
