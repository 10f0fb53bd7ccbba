package core

import (
	"encoding/binary"
	"net/netip"
	"time"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// The packets of an unconfirmed rule trigger probes at intervals that double between these bounds.
	minPathProbeInterval = 10 * time.Millisecond
	maxPathProbeInterval = time.Second
	// stablePathDuration is how long a path must have been in use for its probe interval to start again from the minimum.
	stablePathDuration = time.Second
	// confirmationLifetime is the idle time after which a path is probed again before it is used.
	confirmationLifetime = 3 * time.Second
	// minRejectInterval limits the rejections that a host sends without a request for confirmation.
	minRejectInterval = time.Millisecond
)

type pathFlags uint8

const (
	// pathRequest asks the receiver to confirm that it accepts the sender's direct packets.
	pathRequest pathFlags = 1 << iota
	// pathSolicit, with pathRequest, asks a receiver without a rule to request one from its frontend.
	pathSolicit
	// pathConfirm says that the sender accepts the receiver's direct packets.
	pathConfirm
	// pathReject says that the sender returned one of the receiver's direct packets to a gateway.
	pathReject
)

// pathMessage is the body of a controlDirectPath message, whose header names the tenant and both bindings. It is
// encoded as the flags, the rate (8 bytes), and the sender's local and remote prefix (16 bytes and the length each;
// IPv4 prefixes are IPv4-mapped). Padding may follow.
type pathMessage struct {
	flags          pathFlags
	bytesPerSecond uint64
	// key is from the side of the host that holds this value: decodePathMessage exchanges the prefixes.
	key flowKey
	// minLength is the length to which the encoded message is padded.
	minLength int
}

const (
	encodedPrefixLength = 17
	pathMessageLength   = 9 + 2*encodedPrefixLength
)

func (message *pathMessage) encode(body []byte) {
	body[0] = byte(message.flags)
	binary.BigEndian.PutUint64(body[1:], message.bytesPerSecond)
	for index, prefix := range [...]netip.Prefix{message.key.local, message.key.remote} {
		field := body[9+index*encodedPrefixLength:]
		*(*[16]byte)(field), field[16] = prefix.Addr().As16(), byte(prefix.Bits())
	}
}

func decodePathMessage(body []byte) (message pathMessage, isValid bool) {
	if len(body) < pathMessageLength {
		return message, false
	}
	decodePrefix := func(field []byte) netip.Prefix {
		return netip.PrefixFrom(netip.AddrFrom16([16]byte(field)).Unmap(), int(field[16]))
	}
	message.flags, message.bytesPerSecond = pathFlags(body[0]), binary.BigEndian.Uint64(body[1:])
	message.key = flowKey{remote: decodePrefix(body[9:]), local: decodePrefix(body[9+encodedPrefixLength:])}
	return message, message.key.local.IsValid() && message.key.remote.IsValid()
}

func (m *Machine) sendPathMessage(destination netip.AddrPort, tenantID uint64, local, peer geneve.Binding, message pathMessage, output Output) {
	header := geneve.Header{Control: controlDirectPath, TenantID: tenantID, Source: local, Destination: peer}
	body := probePadding
	message.encode(body[:])
	m.sendDatagram(destination, &header, body[:max(pathMessageLength, message.minLength)], output)
}

// sendProbe asks the peer to confirm the path. It also tells a peer that is waiting for this rule to ask again.
func (m *Machine) sendProbe(now Time, p *port, rule *directRule, output Output) {
	if m.keyRing == nil {
		return
	}
	rule.probeAt, rule.probeInterval = now+rule.probeInterval, min(2*rule.probeInterval, maxPathProbeInterval)
	message := pathMessage{flags: pathRequest, bytesPerSecond: rule.bytesPerSecond, key: rule.key, minLength: rule.liveness.unansweredLength}
	if rule.isInitiator {
		message.flags |= pathSolicit
	}
	m.sendPathMessage(rule.peerAddress, p.TenantID, rule.local, rule.peer, message, output)
}

// answerDirectPacket confirms or rejects the path of a received direct packet.
func (m *Machine) answerDirectPacket(source netip.AddrPort, header *geneve.Header, info *packet.Info, flags pathFlags, output Output) {
	message := pathMessage{flags: flags, key: makeExactKey(info.Destination, info.Source)}
	m.sendPathMessage(source, header.TenantID, header.Destination, header.Source, message, output)
}

// checkDirectPath returns true if the packet with header and length bytes may use rule's path now, and adds a request for
// confirmation to header when one is due.
func (m *Machine) checkDirectPath(now Time, p *port, rule *directRule, header *geneve.Header, length int, output Output) bool {
	if rule.isConfirmed && (rule.liveness.hasTimedOut(now) || now-rule.liveness.confirmedAt >= confirmationLifetime) {
		fallBack(now, p, rule, output)
	}
	if !rule.isConfirmed {
		if now >= rule.probeAt {
			m.sendProbe(now, p, rule, output)
		}
		return false
	}
	rule.liveness.recordPacket(now, length)
	switch rule.liveness.requestConfirmation(now) {
	case requestNone:
	case requestInBand:
		header.Flags |= geneve.FlagConfirm
	case requestByProbe:
		m.sendProbe(now, p, rule, output)
	}
	m.tailProbes.watchPath(p, rule)
	return true
}

func (m *Machine) receivePathMessage(now Time, source netip.AddrPort, header *geneve.Header, body []byte, output Output) {
	message, isValid := decodePathMessage(body)
	if !isValid {
		m.dropOnHost(now, header.TenantID, packet.DropMalformed)
		return
	}
	p := m.findDestination(header)
	if p == nil {
		return
	}
	rule := p.rules.findClosest(message.key)
	if rule == nil {
		if message.flags&pathSolicit != 0 {
			m.report.addPeerRequest(now, portFlow{p.ID, message.key}, header.Source.PortID, message.bytesPerSecond)
		}
		return
	}
	if rule.peer != header.Source {
		return
	}
	if message.flags&pathReject != 0 && rule.isConfirmed {
		fallBack(now, p, rule, output)
	}
	if message.flags&pathConfirm != 0 && rule.outbound != nil {
		rule.liveness.recordConfirmation(now)
		m.tailProbes.watchPath(p, rule)
		setConfirmed(now, p, rule, true, output)
	}
	if message.flags&pathRequest != 0 {
		m.answerProbe(source, p, rule, &message, output)
	}
}

// answerProbe confirms the peer's direction. If the probe opened the exchange, the answer also requests confirmation
// of this host's direction, so that one exchange of three messages confirms both.
func (m *Machine) answerProbe(source netip.AddrPort, p *port, rule *directRule, probe *pathMessage, output Output) {
	rule.isSolicited = rule.isSolicited || probe.flags&pathSolicit != 0
	answer := pathMessage{key: probe.key}
	if rule.inbound != nil {
		answer.flags |= pathConfirm
	}
	if rule.outbound != nil && !rule.isConfirmed && probe.flags&pathConfirm == 0 {
		answer.flags |= pathRequest
		answer.minLength = rule.liveness.unansweredLength
	}
	if answer.flags != 0 {
		m.sendPathMessage(source, p.TenantID, rule.local, rule.peer, answer, output)
	}
}

// fallBack sends a confirmed flow back to the gateways because its path failed or was idle.
func fallBack(now Time, p *port, rule *directRule, output Output) {
	if now-rule.confirmedSince >= stablePathDuration {
		rule.probeInterval = minPathProbeInterval
	}
	p.counters.events[counterDirectFallbacks]++
	setConfirmed(now, p, rule, false, output)
}

func setConfirmed(now Time, p *port, rule *directRule, isConfirmed bool, output Output) {
	if rule.isConfirmed == isConfirmed {
		return
	}
	rule.isConfirmed, rule.confirmedSince = isConfirmed, now
	change := PathChange{
		TenantID: p.TenantID, SourcePortID: p.ID, DestinationPortID: rule.peer.PortID,
		Source: rule.key.local.Addr(), Destination: rule.key.remote,
	}
	if isConfirmed {
		change.Path = PathDirect
	}
	output.RecordPathChange(change)
}
