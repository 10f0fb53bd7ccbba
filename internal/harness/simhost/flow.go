package simhost

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"sync/atomic"

	"github.com/miekg/dns"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// firstPingFlowID starts the IDs that the simulator chooses; callers use lower ones.
	firstPingFlowID        = 1 << 62
	minPacketsPerSecond    = 0.001
	maxPacketsPerSecond    = 1e6
	maxFlowDuration        = history.MaxFlowDuration
	defaultDestinationPort = 7
	firstSourcePort        = 32768
	sourcePortCount        = 28000
)

// flow generates the packets of one simv1.Flow. Except for stopped, isEstablished and
// observeReply, its fields belong to one scheduler goroutine.
type flow struct {
	// definition has its defaults filled in, except source_address before the first packet.
	definition  *simv1.Flow
	host        *simulatedHost
	source      netip.Addr
	destination netip.Addr
	flags       markerFlags
	// questions is empty unless the flow sends DNS queries.
	questions []dns.Question
	// payloadLength is at least markerLength.
	payloadLength int
	// observeReply, if set, is called for each reply, from any goroutine.
	observeReply func(reply marker, now int64)
	// observeSends, if set, is called before the packets with sequence numbers from first to end-1 are sent.
	observeSends func(first, end uint32, now int64)
	// finish, if set, is called when the flow has ended, and its owner then removes the flow from the table.
	finish  func()
	stopped atomic.Bool
	// isEstablished is set by the first reply.
	isEstablished atomic.Bool

	sequence  uint32
	sentCount int
	guest     *vm
	// recordedIn is the recording that has the flow's definition.
	recordedIn *history.Writer
}

// newFlow validates definition, and fills in its defaults.
func newFlow(definition *simv1.Flow, owner *simulatedHost, now int64) (*flow, error) {
	f := &flow{definition: definition, host: owner}
	var questionErr error
	f.questions, questionErr = parseQuestions(definition.NameQueries)
	if err := errors.Join(questionErr, f.parseAddresses(), validateFlowNumbers(definition)); err != nil {
		return nil, err
	}
	definition.Protocol = cmp.Or(definition.Protocol, simv1.Protocol_PROTOCOL_UDP)
	definition.StartTime = cmp.Or(definition.StartTime, now)
	definition.SourcePort = cmp.Or(definition.SourcePort, uint32(firstSourcePort+definition.Id%sourcePortCount))
	headerLength := packet.GetIPHeaderLength(f.destination)
	switch definition.Protocol {
	case simv1.Protocol_PROTOCOL_ICMP:
		if definition.DestinationPort != 0 {
			return nil, fmt.Errorf("destination_port %d: must be 0 for ICMP", definition.DestinationPort)
		}
		headerLength += packet.ICMPHeaderLength
	case simv1.Protocol_PROTOCOL_UDP:
		headerLength += packet.UDPHeaderLength
	case simv1.Protocol_PROTOCOL_TCP:
		headerLength += packet.TCPHeaderLength
	default:
		return nil, fmt.Errorf("protocol %d: expected UDP, ICMP or TCP", definition.Protocol)
	}
	if definition.Protocol != simv1.Protocol_PROTOCOL_ICMP {
		definition.DestinationPort = cmp.Or(definition.DestinationPort, defaultDestinationPort)
	}
	f.payloadLength = max(int(definition.Size)-headerLength, markerLength)
	definition.Size = uint32(headerLength + f.payloadLength)
	definition.Handshake = definition.Protocol == simv1.Protocol_PROTOCOL_TCP && definition.Echo
	if definition.Echo {
		f.flags |= flagEcho
	}
	if definition.Forward {
		f.flags |= flagForward
	}
	if limit := definition.StopOnReplyAbovePortId; limit != nil {
		f.observeReply = func(reply marker, _ int64) {
			if reply.send.Sender.PortID > *limit {
				f.stopped.Store(true)
			}
		}
	}
	return f, nil
}

func (f *flow) parseAddresses() (err error) {
	f.destination, err = parseAddress("destination_address", f.definition.DestinationAddress)
	if err != nil || f.definition.SourceAddress == "" {
		return err
	}
	f.source, err = parseAddress("source_address", f.definition.SourceAddress)
	if err == nil && f.source.Is4() != f.destination.Is4() {
		return fmt.Errorf("source_address %s: expected the family of destination_address %s", f.source, f.destination)
	}
	return err
}

func parseAddress(field, text string) (netip.Addr, error) {
	address, err := netip.ParseAddr(text)
	if err != nil || address.Is4In6() || address.Zone() != "" {
		return netip.Addr{}, fmt.Errorf("%s %q: expected a plain IPv4 or IPv6 address", field, text)
	}
	return address, nil
}

func validateFlowNumbers(definition *simv1.Flow) error {
	return errors.Join(
		checkRange("packets_per_second", definition.PacketsPerSecond, minPacketsPerSecond, maxPacketsPerSecond),
		checkRange("size", definition.Size, 0, geneve.MaxTenantMTU),
		checkRange("destination_port", definition.DestinationPort, 0, math.MaxUint16),
		checkRange("source_port", definition.SourcePort, 0, math.MaxUint16),
		checkRange("start_time", definition.StartTime, 0, history.Now()+int64(maxFlowDuration)),
		checkRange("duration", definition.Duration, 0, int64(maxFlowDuration)),
		checkRange("on_period", definition.OnPeriod, 0, int64(maxFlowDuration)),
		checkRange("off_period", definition.OffPeriod, 0, int64(maxFlowDuration)))
}

// checkRange returns an error unless value is from low to high. It refuses NaN.
func checkRange[Number cmp.Ordered](field string, value, low, high Number) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s %v: expected a value from %v to %v", field, value, low, high)
}

// getDueTime returns the due time of the packet with the given sequence number, or false if the flow ends before it.
func (f *flow) getDueTime(sequence uint32) (int64, bool) {
	return history.GetDueTime(f.definition, sequence)
}

// sendPackets sends the packets from f.sequence to end-1, if the VM is running.
// payload is scratch space, and is zero after the marker.
func (f *flow) sendPackets(end uint32, batch *sendBatch, payload []byte) {
	first := f.sequence
	f.sequence = end
	// The time precedes the search for the VM, so that a refusal cannot appear to follow the report of its binding.
	now := history.Now()
	if first == end || !f.resolveSender() {
		return
	}
	if len(f.questions) > 0 {
		for sequence := first; sequence < end; sequence++ {
			f.sendQuery(sequence, now)
		}
		return
	}
	if writer := f.host.simulator.recorder.writer.Load(); writer != f.recordedIn && writer != nil {
		f.recordedIn = writer
		writer.AddFlow(f.definition)
		if f.definition.Handshake {
			// The connection can outlive this process, and the checker needs its opener. Close returns the error.
			_ = writer.Flush()
		}
	}
	if f.observeSends != nil {
		f.observeSends(first, end, now)
	}
	payload = payload[:f.payloadLength]
	flags := f.flags
	if f.isOpening() {
		flags |= flagObserved
	}
	for sequence := first; sequence < end; sequence++ {
		next := marker{
			flags: flags,
			send:  history.Send{FlowID: f.definition.Id, Time: now, Sender: f.guest.identity, Sequence: sequence},
		}
		next.encode(payload)
		batch.addPacket(f.appendPacket(batch.buffer, sequence, payload))
		batch.sends = append(batch.sends, next.send)
	}
	f.sentCount += f.guest.transmit(batch)
}

// resolveSender finds the flow's VM and fixes its source address. It reports whether the VM tries to send.
// A VM whose port the host has removed keeps trying, so that the checker can judge the removal.
func (f *flow) resolveSender() bool {
	if f.guest == nil || f.guest.endpoint.Load() == nil {
		f.guest = cmp.Or(f.host.findVM(f.definition.PortId), f.guest)
	}
	if f.guest == nil || f.host.faults.current.Load().GetPaused() {
		return false
	}
	if !f.source.IsValid() {
		source, found := f.guest.findAddress(f.destination)
		if !found {
			return false
		}
		f.source = source
		f.definition.SourceAddress = source.String()
	}
	return true
}

func (f *flow) appendPacket(buffer []byte, sequence uint32, payload []byte) []byte {
	definition := f.definition
	source := netip.AddrPortFrom(f.source, uint16(definition.SourcePort))
	destination := netip.AddrPortFrom(history.GetDestination(f.destination, definition.DestinationCount, sequence),
		uint16(definition.DestinationPort))
	switch definition.Protocol {
	case simv1.Protocol_PROTOCOL_ICMP:
		return packet.AppendEchoRequest(buffer, source.Addr(), destination.Addr(), source.Port(), uint16(sequence),
			payload)
	case simv1.Protocol_PROTOCOL_TCP:
		return packet.AppendTCP(buffer, source, destination, f.getTCPFlags(sequence), payload)
	default:
		return packet.AppendUDP(buffer, source, destination, payload)
	}
}

// isOpening reports whether the flow's next packet is a SYN. Each packet of a scan opens a connection.
func (f *flow) isOpening() bool {
	return f.definition.Handshake && (f.definition.DestinationCount > 1 || !f.isEstablished.Load())
}

func (f *flow) getTCPFlags(sequence uint32) uint8 {
	_, hasNextPacket := f.getDueTime(sequence + 1)
	switch {
	case f.isOpening():
		return packet.TCPSyn
	case f.definition.Handshake && !hasNextPacket:
		return packet.TCPFin | packet.TCPAck
	default:
		return packet.TCPAck
	}
}
