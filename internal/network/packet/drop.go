package packet

import "strconv"

// DropReason says why a gateway or a host discarded a packet. Codes and names appear in metrics and
// in the API, so they never change; add new reasons at the end.
type DropReason uint8

// Drop reasons. DropNone means that the packet was not dropped.
const (
	DropNone                DropReason = 0
	DropMalformed           DropReason = 1  // Invalid Geneve or IP header.
	DropUnknownKey          DropReason = 2  // The key ID is not in the key ring.
	DropAuthentication      DropReason = 3  // Incorrect authentication tag.
	DropHopLimit            DropReason = 4  // The packet crossed the underlay too many times.
	DropTenantDeleted       DropReason = 5  // The tenant no longer exists.
	DropSourceBinding       DropReason = 6  // The source port was deleted or unbound.
	DropSpoofedSource       DropReason = 7  // The source address is not the source port's.
	DropNoDestination       DropReason = 8  // No port and no route matches the destination address.
	DropRoute               DropReason = 9  // The matching route drops, or its next hop was deleted.
	DropDestinationUnbound  DropReason = 10 // The destination port is on no host.
	DropFirewall            DropReason = 11 // Denied by a firewall rule or an implied rule.
	DropTTLExpired          DropReason = 12 // The TTL of a routed packet reached zero.
	DropHoldOverflow        DropReason = 13 // No capacity to hold the packet for a newer version.
	DropHoldTimeout         DropReason = 14 // The newer version did not arrive in time.
	DropOverload            DropReason = 15 // The tenant is above its fair share of an overloaded gateway.
	DropSocketOverflow      DropReason = 16 // The kernel's receive queue was full.
	DropSendError           DropReason = 17 // The kernel refused the datagram.
	DropMisdirected         DropReason = 18 // The packet is not meant for this role.
	DropNotReady            DropReason = 19 // The receiver has no state or no key yet.
	DropTooBig              DropReason = 20 // Longer than the tenant MTU.
	DropPortInactive        DropReason = 21 // The port has no attached VM, or the VM has no binding.
	DropNoGateway           DropReason = 22 // The host knows no gateway.
	DropReturnLimit         DropReason = 23 // The tenant exceeded its limit of returned packets.
	DropConnectionLimit     DropReason = 24 // The port's connection table is full.
	DropFragmentLimit       DropReason = 25 // No capacity to track or hold a fragment.
	DropFragmentTimeout     DropReason = 26 // The first fragment did not arrive in time.
	DropUnsupported         DropReason = 27 // Multicast, broadcast or a frame that is not IP.
	DropGuestQueue          DropReason = 28 // The VM's interface refused the packet.
	DropCongestionMark      DropReason = 29 // The underlay marked congestion on a packet that is not ECN-capable.
	DropRateLimit           DropReason = 30 // The port exceeded its limit of bits or packets per second.
	DropNoUplink            DropReason = 31 // No gateway has an open uplink.
	DropNoPublicAddress     DropReason = 32 // The public address is not reserved for the tenant, or no port has it.
	DropOutsideAddress      DropReason = 33 // The outside peer has a private or special address that the pool does not list.
	DropBetweenTenants      DropReason = 34 // The outside peer is a pool address that the tenant does not hold.
	DropNATExhausted        DropReason = 35 // The port's NAT block has no free port for this destination.
	DropNoTranslation       DropReason = 36 // The packet belongs to no NAT mapping, and cannot create one.
	DropInternalError       DropReason = 37 // Handling the packet caused a panic.
	DropPoolUnconfirmed     DropReason = 38 // After a restore or recovery, the address pool waits for the operator or an uplink.
	DropExpired             DropReason = 39 // The packet waited too long for a stalled gateway.
	DropDNSLimit            DropReason = 40 // The port exceeded a limit of its DNS resolver.
	DropNoBackend           DropReason = 41 // The load balancer has no backend on a host.
	DropConnectionCollision DropReason = 42 // The backend has a connection with the same client and ports through another address.
	DropBackendMoved        DropReason = 43 // The backend has just moved, and the connection's entry may be in transit.

	// DropReasonCount is the length of an array indexed by DropReason.
	DropReasonCount = 44
)

var dropReasonNames = [DropReasonCount]string{
	DropNone:                "none",
	DropMalformed:           "malformed",
	DropUnknownKey:          "unknown_key",
	DropAuthentication:      "authentication",
	DropHopLimit:            "hop_limit",
	DropTenantDeleted:       "tenant_deleted",
	DropSourceBinding:       "source_binding",
	DropSpoofedSource:       "spoofed_source",
	DropNoDestination:       "no_destination",
	DropRoute:               "drop_route",
	DropDestinationUnbound:  "destination_unbound",
	DropFirewall:            "firewall",
	DropTTLExpired:          "ttl_expired",
	DropHoldOverflow:        "hold_overflow",
	DropHoldTimeout:         "hold_timeout",
	DropOverload:            "overload",
	DropSocketOverflow:      "socket_overflow",
	DropSendError:           "send_error",
	DropMisdirected:         "misdirected",
	DropNotReady:            "not_ready",
	DropTooBig:              "too_big",
	DropPortInactive:        "port_inactive",
	DropNoGateway:           "no_gateway",
	DropReturnLimit:         "return_limit",
	DropConnectionLimit:     "connection_limit",
	DropFragmentLimit:       "fragment_limit",
	DropFragmentTimeout:     "fragment_timeout",
	DropUnsupported:         "unsupported",
	DropGuestQueue:          "guest_queue",
	DropCongestionMark:      "congestion_mark",
	DropRateLimit:           "rate_limit",
	DropNoUplink:            "no_uplink",
	DropNoPublicAddress:     "no_public_address",
	DropOutsideAddress:      "outside_address",
	DropBetweenTenants:      "between_tenants",
	DropNATExhausted:        "nat_exhausted",
	DropNoTranslation:       "no_translation",
	DropInternalError:       "internal_error",
	DropPoolUnconfirmed:     "pool_unconfirmed",
	DropExpired:             "expired",
	DropDNSLimit:            "dns_limit",
	DropNoBackend:           "no_backend",
	DropConnectionCollision: "connection_collision",
	DropBackendMoved:        "backend_moved",
}

// String returns the reason's stable name.
func (reason DropReason) String() string {
	if reason < DropReasonCount {
		return dropReasonNames[reason]
	}
	return "reason_" + strconv.Itoa(int(reason))
}
