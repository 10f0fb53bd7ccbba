package conntrack

// A guest's socket can end without a segment that closes its entry: while the agent is down, during a move, or by a RST that a host
// may not trust. The entry and its NAT port would then stay for days. A keepalive asks the guest, whose RST closes the entry.
// See journal/bugs/packets/entries-outlast-unseen-closes.md.

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/network/packet"
)

const (
	// keepaliveIdleTime spares the connections that are in use, or whose guest has keepalives at short intervals.
	keepaliveIdleTime = 4 * time.Minute
	// maxKeepaliveCount of one call fit the queue of a guest's device.
	maxKeepaliveCount = 256
)

// SendKeepalives passes to send one inbound segment for each idle connection that may have ended unseen, with its addresses on the underlay.
// It examines a bounded number of entries, and continues with the next ones in the next call. send must not change the table.
func (t *Table) SendKeepalives(now time.Duration, send func(segment []byte, translation Translation)) {
	entries, sentCount := t.entries.Entries(), 0
	for examinedCount := 0; examinedCount < min(len(entries), maxSweptEntries) && sentCount < maxKeepaliveCount; examinedCount++ {
		t.keepaliveIndex = (t.keepaliveIndex + 1) % len(entries)
		connection, tracked := entries[t.keepaliveIndex].Key, &entries[t.keepaliveIndex].Value
		s := &tracked.sequences
		if !tracked.mayHaveEnded || now-tracked.activeAt < keepaliveIdleTime || !tracked.isEstablished() ||
			!s.hasAcknowledged[sideLocal] || !s.hasNext[sideLocal] {
			continue
		}
		tracked.mayHaveEnded = false
		sentCount++
		peer := netip.AddrPortFrom(netip.AddrFrom16(connection.remoteAddress).Unmap(), connection.remotePort)
		local := netip.AddrPortFrom(netip.AddrFrom16(connection.localAddress).Unmap(), connection.localPort)
		// A socket answers a sequence number that it has already acknowledged, and ignores the rest of the segment.
		send(packet.AppendNumberedTCP(nil, peer, local, packet.TCPAck, s.acknowledged[sideLocal]-1, s.next[sideLocal]), tracked.translation)
	}
}
