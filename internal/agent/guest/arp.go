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

// answerARP resolves the addresses outside the guest to routerMAC. Probes and announcements (RFC 5227) get no
// reply, which the guest would take for an address conflict.
func (l *Link) answerARP(port *core.Port, source MAC, message []byte, batch *Batch) packet.DropReason {
	if len(message) < arpLength || !bytes.HasPrefix(message, arpPrefix) {
		return packet.DropMalformed
	}
	sender := netip.AddrFrom4([4]byte(message[14:]))
	target := netip.AddrFrom4([4]byte(message[24:]))
	basis := basisEstablished
	switch isAnnouncement := sender == target; {
	case isAnnouncement:
		l.Neighbors.transferAddress(sender, source)
	case sender.IsUnspecified():
		l.Neighbors.recordConflictCheck(target, source)
	case message[len(arpPrefix)] == arpReply:
		basis = basisARPReply
	}
	l.Neighbors.learnMAC(sender, source, basis, batch)
	if message[len(arpPrefix)] == arpRequest && isNeighborQuery(port, sender, target) {
		batch.Replies = append(batch.Replies, buildARP(arpReply, target, source, sender))
	}
	return packet.DropNone
}

// isNeighborQuery reports whether sender resolves an address outside the guest, as opposed to checking or announcing its
// own, or resolving that of another station of the guest.
func isNeighborQuery(port *core.Port, sender, target netip.Addr) bool {
	return !sender.IsUnspecified() && sender != target && !slices.Contains(port.Addresses, target) &&
		!isPrivateNetwork(port, sender, target)
}

// isPrivateNetwork reports whether sender and target belong to a network that the guest runs on its link for itself.
// The port cannot send from sender, so an answer could only compete with that of the target's owner.
func isPrivateNetwork(port *core.Port, sender, target netip.Addr) bool {
	isInSubnet := func(subnet netip.Prefix) bool { return subnet.Contains(sender) || subnet.Contains(target) }
	return port != unboundPort && !port.Message.IpForwarding && sender.IsGlobalUnicast() && target.IsGlobalUnicast() &&
		!slices.ContainsFunc(port.Subnets, isInSubnet) && !mayBeFormerRouter(sender, target)
}

// mayBeFormerRouter reports whether target is the first address of some IPv4 subnet of sender. A guest whose port has
// left that subnet learns of it only when it sends the renewal of its lease there.
func mayBeFormerRouter(sender, target netip.Addr) bool {
	for bits := range 32 {
		if sender.Is4() && netip.PrefixFrom(sender, bits).Masked().Addr().Next() == target {
			return true
		}
	}
	return false
}

func buildARP(operation byte, sender netip.Addr, targetMAC MAC, target netip.Addr) Frame {
	return buildFrame(targetMAC, etherTypeARP, arpPrefix, []byte{operation},
		routerMAC[:], sender.AsSlice(), targetMAC[:], target.AsSlice())
}
