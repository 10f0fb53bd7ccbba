// Package conntrack tracks the connections of one port, so that its host can mark replies for the stateful firewall.
//
// An entry grants nothing by itself: it only names the port that opened the connection, and whoever decides a reply
// checks that the rules still allow that port's opening direction. Entries are therefore never invalidated by a
// change of rules, and a lost entry is recreated by the opener's next packet.
package conntrack

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/packet"
)

// DefaultLimit is the default number of connections of one port. An entry takes about 160 bytes.
const DefaultLimit = 65536

// Idle timeouts.
const (
	establishedTCPTimeout = 2 * time.Hour
	transientTCPTimeout   = 2 * time.Minute // before the first reply, and after FIN or RST
	icmpTimeout           = 30 * time.Second
	defaultTimeout        = 2 * time.Minute
)

const (
	// evictionSampleSize is the number of entries from which a full table selects one to evict.
	evictionSampleSize = 16
	peerBucketBits     = 6
)

// key identifies a connection from the local port's side. It has no padding, so it is hashed as one block of memory.
// An ICMP echo exchange has its identifier in remotePort.
type key struct {
	localAddress, remoteAddress [16]byte
	localPort, remotePort       uint16
	protocol                    uint16
}

type entryFlags uint8

const (
	// flagPeerOpened is clear in an entry that records replies to a connection that the local port opened.
	flagPeerOpened entryFlags = 1 << iota
	flagReplied
	flagClosing
)

type entry struct {
	peerPortID uint64
	expiresAt  time.Duration
	flags      entryFlags
}

// Opener describes the opening direction of a connection that a peer port opened.
type Opener struct {
	PortID   uint64
	Protocol uint8
	// DestinationPort is 0 for a protocol without ports.
	DestinationPort uint16
}

// Table holds the connections of one port. Times are monotonic, with any origin. It is not safe for concurrent use.
type Table struct {
	entries densemap.Map[key, entry]
	limit   int
	// peerLoads counts entries by a hash of the peer port, so that eviction falls on the peer that filled the table.
	peerLoads   [1 << peerBucketBits]int32
	sampleState uint64
}

// NewTable returns an empty table for at most limit connections.
func NewTable(limit int) *Table { return &Table{limit: limit} }

// Len returns the number of entries, including expired ones that RemoveExpired has not removed yet.
func (t *Table) Len() int { return t.entries.Len() }

func makeKey(local, remote netip.Addr, localPort, remotePort uint16, protocol uint8) key {
	return key{local.As16(), remote.As16(), localPort, remotePort, uint16(protocol)}
}

// makeInboundKey returns the key of a packet that was sent to the local port.
func makeInboundKey(info *packet.Info) key {
	return makeKey(info.Destination, info.Source, info.DestinationPort, info.SourcePort|info.EchoID, info.Protocol)
}

func isInitialSYN(info *packet.Info) bool {
	return info.TCPFlags&(packet.TCPSyn|packet.TCPAck) == packet.TCPSyn
}

// TrackInbound records a packet that is being delivered to the local port. The packet must have its transport header.
// isReply is the mark that peerPortID's host put on it. The result is true if a live entry was evicted to make room.
func (t *Table) TrackInbound(now time.Duration, info *packet.Info, peerPortID uint64, isReply bool) (evicted bool) {
	if info.IsICMP() && !info.IsEchoRequest() {
		return false
	}
	connection := makeInboundKey(info)
	existing := t.entries.Find(connection)
	// A live entry keeps its opener. Otherwise a peer that lost its own entry would become the opener with its next
	// unmarked packet, and the rule for the original direction would no longer govern the connection.
	if existing != nil && existing.expiresAt > now && existing.peerPortID == peerPortID && !isInitialSYN(info) {
		existing.refresh(now, info)
		return false
	}
	if info.TCPFlags&packet.TCPRst != 0 {
		return false
	}
	created := entry{peerPortID: peerPortID, flags: flagPeerOpened}
	if isReply || info.TCPFlags&(packet.TCPSyn|packet.TCPAck) == packet.TCPSyn|packet.TCPAck {
		created.flags = flagReplied
	}
	created.refresh(now, info)
	return t.insert(now, connection, created)
}

// TrackOutbound returns the opener if the packet in data, sent by the local port, is a reply to a connection that a
// peer port opened, or an ICMP error about one of its packets. The packet must have its transport header.
func (t *Table) TrackOutbound(now time.Duration, info *packet.Info, data []byte) (opener Opener, isReply bool) {
	if t.entries.Len() == 0 {
		return Opener{}, false
	}
	if info.IsICMP() && !info.IsEchoReply() {
		return t.findRelatedOpener(now, info, data)
	}
	connection := makeKey(info.Source, info.Destination, info.SourcePort, info.DestinationPort|info.EchoID, info.Protocol)
	existing := t.findPeerOpened(now, connection)
	if existing == nil {
		return Opener{}, false
	}
	if isInitialSYN(info) {
		existing.expiresAt = now // The local port opens a new connection with the same addresses and ports.
		return Opener{}, false
	}
	existing.flags |= flagReplied
	existing.refresh(now, info)
	return Opener{existing.peerPortID, info.Protocol, info.SourcePort}, true
}

// findRelatedOpener returns the opener of the connection whose packet an outbound ICMP error quotes.
func (t *Table) findRelatedOpener(now time.Duration, info *packet.Info, data []byte) (Opener, bool) {
	var quoted packet.Info
	if !info.IsICMPError() || quoted.ParseEmbedded(data[info.PayloadOffset:info.Length]) != nil ||
		!quoted.HasTransportHeader() || quoted.Source != info.Destination {
		return Opener{}, false
	}
	existing := t.findPeerOpened(now, makeInboundKey(&quoted))
	if existing == nil {
		return Opener{}, false
	}
	return Opener{existing.peerPortID, quoted.Protocol, quoted.DestinationPort}, true
}

func (t *Table) findPeerOpened(now time.Duration, connection key) *entry {
	if existing := t.entries.Find(connection); existing != nil && existing.expiresAt > now && existing.flags&flagPeerOpened != 0 {
		return existing
	}
	return nil
}

func (e *entry) refresh(now time.Duration, info *packet.Info) {
	if info.TCPFlags&(packet.TCPFin|packet.TCPRst) != 0 {
		e.flags |= flagClosing
	}
	switch {
	case info.Protocol == packet.ProtocolTCP && e.flags&(flagReplied|flagClosing) == flagReplied:
		e.expiresAt = now + establishedTCPTimeout
	case info.Protocol == packet.ProtocolTCP:
		e.expiresAt = now + transientTCPTimeout
	case info.Protocol == packet.ProtocolICMP, info.Protocol == packet.ProtocolICMPv6:
		e.expiresAt = now + icmpTimeout
	default:
		e.expiresAt = now + defaultTimeout
	}
}

func (t *Table) getPeerLoad(peerPortID uint64) *int32 {
	return &t.peerLoads[peerPortID*0x9e3779b97f4a7c15>>(64-peerBucketBits)]
}

func (t *Table) insert(now time.Duration, connection key, created entry) (evicted bool) {
	if existing := t.entries.Find(connection); existing != nil {
		*t.getPeerLoad(existing.peerPortID)--
	} else if t.entries.Len() >= t.limit {
		index := t.selectVictim(now)
		victim := t.entries.Entries()[index].Value
		evicted = victim.expiresAt > now
		*t.getPeerLoad(victim.peerPortID)--
		t.entries.DeleteAt(index)
	}
	*t.getPeerLoad(created.peerPortID)++
	t.entries.Set(connection, created)
	return evicted
}

// selectVictim samples the entries and returns the index of an expired one, or else of the one that expires first
// among those of the peer with the most entries.
func (t *Table) selectVictim(now time.Duration) int {
	entries := t.entries.Entries()
	victimIndex, victimLoad := 0, int32(-1)
	for range evictionSampleSize {
		t.sampleState = t.sampleState*6364136223846793005 + 1442695040888963407
		index := int((t.sampleState >> 32) * uint64(len(entries)) >> 32)
		candidate := &entries[index].Value
		if candidate.expiresAt <= now {
			return index
		}
		load := *t.getPeerLoad(candidate.peerPortID)
		if load > victimLoad || load == victimLoad && candidate.expiresAt < entries[victimIndex].Value.expiresAt {
			victimIndex, victimLoad = index, load
		}
	}
	return victimIndex
}

// RemoveExpired frees the entries that have been idle for longer than their timeout.
func (t *Table) RemoveExpired(now time.Duration) {
	t.entries.DeleteFunc(func(_ key, existing *entry) bool {
		if existing.expiresAt > now {
			return false
		}
		*t.getPeerLoad(existing.peerPortID)--
		return true
	})
}
