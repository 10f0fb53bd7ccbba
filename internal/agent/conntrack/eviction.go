package conntrack

import (
	"cmp"
	"encoding/binary"
	"time"

	"fathom.example/fathom/internal/base/fibonaccihash"
)

const (
	// evictionSampleSize is the number of entries from which a full table selects one to evict.
	evictionSampleSize = 16
	peerBucketBits     = 8
	addressBucketBits  = 10
	// shareCount is the resolution of an address's share of a load. Among smaller shares, only the idle time decides.
	shareCount = 64
)

// evictionClass orders entries by how much their loss would cost.
type evictionClass uint8

const (
	classClosed evictionClass = iota
	// classUnconfirmed holds incomplete TCP handshakes and flows that have packets in one direction only.
	classUnconfirmed
	// classConfirmed holds answered flows of other protocols than TCP, and TCP connections that are probably ending.
	classConfirmed
	classEstablished
	classCount
)

// evictionWeights multiply the number of entries that a peer has in a class. A flood of SYNs therefore displaces only
// 1 in 256 established connections before it evicts its own entries, and a few handshakes still succeed in a table
// that is full of established connections.
var evictionWeights = [classCount]int64{classUnconfirmed: 256, classConfirmed: 16, classEstablished: 1}

func (s state) getEvictionClass(connection key) evictionClass {
	isEnding := s.flags&flagReset != 0 || (s.ends[sideLocal]|s.ends[sidePeer])&endFinished != 0
	switch {
	case s.isClosed():
		return classClosed
	case s.isEstablished() && !isEnding:
		return classEstablished
	case s.isEstablished(), !connection.isTCP() && s.haveBothEnds(endSent):
		return classConfirmed
	}
	return classUnconfirmed
}

// evictor selects the entries that a full table gives up.
type evictor struct {
	// loads counts the entries by a hash of the peer port and by class.
	loads [1 << peerBucketBits][classCount]int32
	// addressLoads also has the remote address in its hash, because the outside and a router stand for many peers.
	addressLoads [1 << addressBucketBits][classCount]int32
	sampleState  uint64
	// openings is nil until an entry that the outside has opened is evicted. A later one can overwrite an earlier one.
	openings []evictedOpening
}

// getLoads returns the counters of an entry. The connections that the outside has opened count as one peer, and those
// that the port has opened to it as another, so a flood from any number of addresses displaces only the former.
func (v *evictor) getLoads(connection key, s state) (peerLoad, addressLoad *int32) {
	peer, class := s.peerPortID, s.getEvictionClass(connection)
	if s.isWithOutside() {
		peer -= uint64(s.getOpener())
	}
	// One IPv6 client has a whole /64, and an IPv4-mapped address starts with zeros.
	network := cmp.Or(binary.BigEndian.Uint64(connection.remoteAddress[:]), binary.BigEndian.Uint64(connection.remoteAddress[8:]))
	return &v.loads[fibonaccihash.GetBucket(peer, peerBucketBits)][class],
		&v.addressLoads[fibonaccihash.GetBucket(peer^network^network>>32, addressBucketBits)][class]
}

// addLoad does nothing if v is nil.
func (v *evictor) addLoad(connection key, s state, delta int32) {
	if v != nil {
		peerLoad, addressLoad := v.getLoads(connection, s)
		*peerLoad += delta
		*addressLoad += delta
	}
}

// scoreEntry orders the entries by the weighted load of their peer port, and then by their address's share of that.
func (v *evictor) scoreEntry(connection key, s state) int64 {
	peerLoad, addressLoad := v.getLoads(connection, s)
	share := min(int64(*addressLoad)*shareCount/int64(*peerLoad), shareCount-1)
	return int64(*peerLoad)*evictionWeights[s.getEvictionClass(connection)]*shareCount + share
}

func (v *evictor) drawIndex(length int) int {
	v.sampleState = v.sampleState*6364136223846793005 + 1442695040888963407
	return int((v.sampleState >> 32) * uint64(length) >> 32)
}

// evictEntry samples the entries and removes one that is expired or closed, or else the least recently used among
// those with the highest score.
func (t *Table) evictEntry(now time.Duration) {
	entries := t.entries.Entries()
	if t.evictor == nil {
		t.evictor = new(evictor)
		for index := range entries {
			t.evictor.addLoad(entries[index].Key, entries[index].Value.state, 1)
		}
	}
	// The newest entry is always a candidate, because it belongs to a flood that a sample could miss.
	index := len(entries) - 1
	victimIndex := index
	victimScore := int64(0)
	// A closed entry with a NAT port is the second choice, because it shows which SYN may reuse that port.
	closedIndex := -1
	for range evictionSampleSize {
		connection := entries[index].Key
		candidate := &entries[index].Value
		class := candidate.getEvictionClass(connection)
		if class == classClosed && candidate.natPort == 0 || candidate.hasExpired(now, connection) {
			t.removeAt(index)
			return
		}
		if class == classClosed && (closedIndex < 0 || candidate.activeAt < entries[closedIndex].Value.activeAt) {
			closedIndex = index
		}
		score := t.evictor.scoreEntry(connection, candidate.state)
		if score > victimScore || score == victimScore && candidate.activeAt < entries[victimIndex].Value.activeAt {
			victimIndex = index
			victimScore = score
		}
		index = t.evictor.drawIndex(len(entries))
	}
	if closedIndex >= 0 {
		t.removeAt(closedIndex)
		return
	}
	t.unrecordedSendAt = max(t.unrecordedSendAt, entries[victimIndex].Value.localSentAt)
	// The loss of the port's own unanswered attempt costs nothing, because the marks of the answer restore its entry.
	if !entries[victimIndex].Value.isUnanswered() {
		t.evictionCount++
		t.evictedAt = now
	}
	t.recordEvictedOpening(entries[victimIndex].Key, &entries[victimIndex].Value)
	t.removeAt(victimIndex)
}
