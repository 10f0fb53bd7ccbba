package guest

import (
	"bytes"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
)

const (
	arpLength  = 28
	arpRequest = 1
	arpReply   = 2
)

// arpPrefix precedes the low byte of the operation in ARP for IPv4 over Ethernet (RFC 826).
var arpPrefix = []byte{0, 1, 8, 0, 6, 4, 0}

// answerARP resolves every address but the guest's own to routerMAC. Probes and announcements (RFC 5227) get no
// reply, which the guest would take for an address conflict.
func (l *Link) answerARP(port *core.Port, source MAC, message []byte, batch *Batch) packet.DropReason {
	if len(message) < arpLength || !bytes.HasPrefix(message, arpPrefix) {
		return packet.DropMalformed
	}
	sender := netip.AddrFrom4([4]byte(message[14:]))
	target := netip.AddrFrom4([4]byte(message[24:]))
	l.Neighbors.learnMAC(sender, source)
	if message[len(arpPrefix)] == arpRequest && isNeighborQuery(port, sender, target) {
		batch.Replies = append(batch.Replies, buildARP(arpReply, target, source, sender))
	}
	return packet.DropNone
}

// isNeighborQuery reports whether sender resolves another node's address, as opposed to checking or announcing its own.
func isNeighborQuery(port *core.Port, sender, target netip.Addr) bool {
	return !sender.IsUnspecified() && sender != target && !slices.Contains(port.Addresses, target)
}

func buildARP(operation byte, sender netip.Addr, targetMAC MAC, target netip.Addr) Frame {
	return buildFrame(targetMAC, etherTypeARP, arpPrefix, []byte{operation},
		routerMAC[:], sender.AsSlice(), targetMAC[:], target.AsSlice())
}
