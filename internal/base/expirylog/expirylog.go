// Package expirylog remembers who sent the packets that expired in a stalled gateway. It keeps no payload.
package expirylog

import (
	"encoding/json"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

// Path serves a Log as a JSON array of Packet.
const Path = "/debug/expired-packets"

// maxPacketCount bounds a Log. The packets that arrived last are the ones whose senders failed to leave the gateway.
const maxPacketCount = 8192

// Packet is one expired data packet. Its header was not authenticated.
type Packet struct {
	// Age is the time since the packet arrived.
	Age time.Duration `json:"age_ns"`
	// Sender is the underlay address of the previous hop.
	Sender       netip.AddrPort `json:"sender"`
	TenantID     uint64         `json:"tenant_id"`
	SourcePortID uint64         `json:"source_port_id"`
	// HopCount is 0 if the packet came straight from its source host.
	HopCount uint8 `json:"hop_count"`
	// IsReturned is true if a destination host had sent the packet back.
	IsReturned bool `json:"is_returned"`
}

type entry struct {
	Packet
	arrivedAt time.Time
}

// Log holds the latest packets. It is safe for concurrent use, and its zero value is empty.
type Log struct {
	mutex      sync.Mutex
	entries    []entry
	addedCount int
}

// AddPacket ignores expired.Age.
func (l *Log) AddPacket(arrivedAt time.Time, expired Packet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.entries) < maxPacketCount {
		l.entries = append(l.entries, entry{})
	}
	l.entries[l.addedCount%maxPacketCount] = entry{expired, arrivedAt}
	l.addedCount++
}

// ListPackets returns the packets in no particular order.
func (l *Log) ListPackets() []Packet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	packets := make([]Packet, len(l.entries))
	for index, stored := range l.entries {
		packets[index] = stored.Packet
		packets[index].Age = time.Since(stored.arrivedAt)
	}
	return packets
}

func (l *Log) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(writer).Encode(l.ListPackets()) // It fails only if the client has left.
}
