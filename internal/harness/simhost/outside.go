package simhost

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/packet"
)

// OutsideRouter connects an Outside to the uplinks. Uplinks are identified by the numbers in their gateways' names.
type OutsideRouter interface {
	// SelectUplink returns the uplink for the packets with flowHash, or 0 if none announces destination.
	SelectUplink(destination netip.Addr, flowHash uint64) uint32
	Send(uplink uint32, data []byte)
}

// Outside is every client and server beyond the uplinks. Like a VM, it generates, answers and records marked packets.
// It is safe for concurrent use.
type Outside struct {
	router OutsideRouter
	writer *history.Writer

	mutex     sync.Mutex
	socketIDs map[socketAddresses]uint64
	// answeredFlows holds, by flow ID, whether a running flow has had a reply.
	answeredFlows map[uint64]*atomic.Bool
	lastClient    netip.AddrPort
}

type socketAddresses struct{ local, remote netip.AddrPort }

// NewOutside returns an outside that records in writer, whose header must have the hosts from history.OutsideHost.
func NewOutside(router OutsideRouter, writer *history.Writer) *Outside {
	return &Outside{
		router: router, writer: writer, socketIDs: map[socketAddresses]uint64{}, answeredFlows: map[uint64]*atomic.Bool{},
	}
}

// getSocketID records a socket at its first use.
func (o *Outside) getSocketID(addresses socketAddresses) uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	id := o.socketIDs[addresses]
	if id == 0 {
		id = uint64(len(o.socketIDs) + 1)
		o.socketIDs[addresses] = id
		o.writer.AddEvent(&simv1.Event{Event: &simv1.Event_OutsideSocket{OutsideSocket: &simv1.OutsideSocket{
			Id: id, LocalAddress: addresses.local.String(), RemoteAddress: addresses.remote.String(),
		}}})
	}
	return id
}

// stampPacket records next as sent now from the socket with addresses, and encodes it in payload. It returns the uplink, or 0.
func (o *Outside) stampPacket(next marker, addresses socketAddresses, payload []byte) uint32 {
	socketID := o.getSocketID(addresses)
	uplink := o.router.SelectUplink(addresses.remote.Addr(), socketID)
	next.send.Sender = history.Endpoint{PortID: socketID, Host: history.OutsideHost + uplink}
	next.send.Time = history.Now()
	next.encode(payload)
	o.writer.AddSends(next.send)
	return uplink
}

// Receive handles an IP packet that has left an uplink. It answers every TCP segment, so that a moved VM can continue its
// connection with a flow that has no handshake.
func (o *Outside) Receive(uplink uint32, data []byte) {
	var info packet.Info
	if info.Parse(data) != nil || info.IsFragment() || info.IsICMP() {
		return
	}
	data = data[:info.Length]
	received, isMarked := decodeMarker(data[info.PayloadOffset:])
	// The namespace of a closed uplink routes the outside's own packets back.
	if !isMarked || received.send.Sender.IsOutside() {
		return
	}
	addresses := socketAddresses{
		netip.AddrPortFrom(info.Destination, info.DestinationPort), netip.AddrPortFrom(info.Source, info.SourcePort),
	}
	receiver := history.Endpoint{PortID: o.getSocketID(addresses), Host: history.OutsideHost + uplink}
	o.writer.AddDelivery(history.Delivery{Send: received.send, Time: history.Now(), Receiver: receiver})
	o.noteReceived(&received, addresses.remote)
	if !received.send.Reply && (received.flags&flagEcho != 0 || info.Protocol == packet.ProtocolTCP) {
		received.send.Reply = true
		o.router.Send(o.stampPacket(received, addresses, data[info.PayloadOffset:]), appendEcho(nil, data, &info))
	}
}

func (o *Outside) noteReceived(received *marker, source netip.AddrPort) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if isAnswered := o.answeredFlows[received.send.FlowID]; isAnswered != nil {
		isAnswered.Store(true)
	} else if !received.send.Reply && source.Addr().Is4() {
		o.lastClient = source
	}
}

// GetLastClient returns the source of the last IPv4 request, or an invalid address.
func (o *Outside) GetLastClient() netip.AddrPort {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.lastClient
}

// RunFlow sends the packets of a UDP or TCP flow that has both addresses and a start time, and returns at its end. Any
// value of stop_on_reply_above_port_id ends it at the first reply.
func (o *Outside) RunFlow(ctx context.Context, definition *simv1.Flow) error {
	definition.Host = history.OutsideHost
	f, err := newFlow(definition, nil, history.Now())
	if err != nil {
		return err
	}
	o.writer.AddFlow(definition)
	o.mutex.Lock()
	o.answeredFlows[definition.Id] = &f.isEstablished
	o.mutex.Unlock()
	defer func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		delete(o.answeredFlows, definition.Id)
	}()
	addresses := socketAddresses{
		netip.AddrPortFrom(f.source, uint16(definition.SourcePort)),
		netip.AddrPortFrom(f.destination, uint16(definition.DestinationPort)),
	}
	payload := make([]byte, f.payloadLength)
	var data []byte
	for sequence := uint32(0); ; sequence++ {
		dueTime, continues := f.getDueTime(sequence)
		delay := time.Duration(dueTime - history.Now())
		if !continues || delay > 0 && notify.Sleep(ctx, max(delay, minSleep)) != nil ||
			definition.StopOnReplyAbovePortId != nil && f.isEstablished.Load() {
			return nil
		}
		if int64(-delay) <= skipThreshold {
			next := marker{flags: f.flags, send: history.Send{FlowID: definition.Id, Sequence: sequence}}
			uplink := o.stampPacket(next, addresses, payload)
			data = f.appendPacket(data[:0], sequence, payload)
			o.router.Send(uplink, data)
		}
	}
}
