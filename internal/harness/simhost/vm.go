package simhost

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/packet"
)

// vm is the simulated guest of one port. It answers ICMP echo and UDP on any
// port, and records each packet that has a marker.
type vm struct {
	host      *simulatedHost
	identity  history.Endpoint
	startTime int64
	// endpoint is nil before the attachment and after the port's removal.
	endpoint  atomic.Pointer[host.Endpoint]
	addresses atomic.Pointer[[]netip.Addr]
	// attachMutex is held during the attachment, in which held packets may already be delivered.
	attachMutex sync.Mutex
}

// sendBatch collects the packets of one Endpoint.Send call, and their records.
type sendBatch struct {
	buffer  []byte
	packets [][]byte
	sends   []history.Send
}

var sendBatchPool = sync.Pool{New: func() any { return new(sendBatch) }}

// addPacket takes grown, which is b.buffer with one packet appended.
func (b *sendBatch) addPacket(grown []byte) {
	b.packets = append(b.packets, grown[len(b.buffer):])
	b.buffer = grown
}

// transmit sends and empties batch. It returns the number of recorded packets that the host accepted.
func (v *vm) transmit(batch *sendBatch) int {
	sentCount := 0
	if endpoint := v.endpoint.Load(); endpoint != nil && len(batch.packets) > 0 && endpoint.Send(batch.packets) {
		sentCount = len(batch.sends)
	}
	for index := sentCount; index < len(batch.sends); index++ {
		batch.sends[index].Refused = true
	}
	v.host.simulator.recorder.recordSends(batch.sends, sentCount)
	*batch = sendBatch{buffer: batch.buffer[:0], packets: batch.packets[:0], sends: batch.sends[:0]}
	return sentCount
}

// findAddress returns the VM's first address of the family of peer.
func (v *vm) findAddress(peer netip.Addr) (netip.Addr, bool) {
	for _, address := range *v.addresses.Load() {
		if address.Is4() == peer.Is4() {
			return address, true
		}
	}
	return netip.Addr{}, false
}

// Deliver implements host.Attachment.
func (v *vm) Deliver(deliveries []core.Delivery) {
	now := history.Now()
	batch := sendBatchPool.Get().(*sendBatch)
	defer sendBatchPool.Put(batch)
	for _, delivery := range deliveries {
		var info packet.Info
		if info.Parse(delivery.Packet) != nil || info.IsFragment() || info.IsICMPError() {
			continue
		}
		data := delivery.Packet[:info.Length]
		if received, isMarked := decodeMarker(data[info.PayloadOffset:]); isMarked {
			v.receiveMarked(batch, data, &info, received, delivery.Path, now)
		} else if delivery.Path == core.PathLocal && info.Protocol == packet.ProtocolUDP && info.SourcePort == core.DNSPort {
			v.receiveAnswer(data[info.PayloadOffset:], info.DestinationPort, now)
		} else if info.Protocol == packet.ProtocolUDP || info.IsEchoRequest() {
			batch.addPacket(appendEcho(batch.buffer, data, &info))
		}
	}
	if len(batch.packets) > 0 && v.endpoint.Load() == nil {
		v.transmitAfterAttachment(batch)
	}
	v.transmit(batch)
}

// transmitAfterAttachment takes over the replies to packets that were delivered before Attach returned.
func (v *vm) transmitAfterAttachment(batch *sendBatch) {
	deferred := *batch
	*batch = sendBatch{}
	go func() {
		v.attachMutex.Lock()
		defer v.attachMutex.Unlock()
		v.transmit(&deferred)
	}()
}

// receiveMarked records a generated packet, and adds its reply or its forwarded copy to batch.
func (v *vm) receiveMarked(
	batch *sendBatch, data []byte, info *packet.Info, received marker, path core.Path, now int64,
) {
	simulator := v.host.simulator
	delivery := history.Delivery{Send: received.send, Time: now, Receiver: v.identity}
	if path == core.PathDirect {
		delivery.Path = history.PathDirect
	}
	if received.send.Reply {
		delivery.ReplySource = info.Source.As16()
	}
	simulator.recorder.recordDelivery(delivery)

	next := received
	next.send.Time = now
	next.send.Sender = v.identity
	switch {
	case received.flags&flagForward != 0 && !slices.Contains(*v.addresses.Load(), info.Destination):
		if !packet.DecrementTTL(data) {
			return
		}
		next.send.Hop++
		next.encode(data[info.PayloadOffset:])
		packet.SetTransportChecksum(data[info.TransportOffset:], info.Source, info.Destination, info.Protocol)
		batch.addPacket(append(batch.buffer, data...))
	case received.send.Reply:
		if received.flags&flagObserved != 0 {
			simulator.flows.observeReply(received, now)
		}
		return
	case received.flags&flagEcho != 0:
		next.send.Reply = true
		next.send.Hop = 0
		if path == core.PathDirect {
			next.flags |= flagRequestDirect
		}
		next.encode(data[info.PayloadOffset:])
		batch.addPacket(appendEcho(batch.buffer, data, info))
	default:
		return
	}
	batch.sends = append(batch.sends, next.send)
}

// appendEcho appends a packet with the payload of data, and with addresses and ports swapped.
func appendEcho(buffer, data []byte, info *packet.Info) []byte {
	payload := data[info.PayloadOffset:]
	if info.IsICMP() {
		return packet.AppendEchoReply(buffer, info.Destination, info.Source, info.EchoID, info.EchoSequence, payload)
	}
	source := netip.AddrPortFrom(info.Destination, info.DestinationPort)
	destination := netip.AddrPortFrom(info.Source, info.SourcePort)
	if info.Protocol == packet.ProtocolTCP {
		return packet.AppendTCP(buffer, source, destination, info.TCPFlags|packet.TCPAck, payload)
	}
	return packet.AppendUDP(buffer, source, destination, payload)
}
