// Package balancer is the replica's form of a tenant's load balancers and their backends.
//
// A load balancer selects its backends by a tag. The controller stores which ports have such a tag, so that no replica scans
// a tenant's ports. A change that alters a port's load balancers, or one of their fields, also puts that port. Whatever
// follows the changes of ports therefore sees every change that concerns a backend or its host.
package balancer

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/model/ruleset"
)

// MaxBackends limits the ports that have the backend tag of a load balancer.
const MaxBackends = 256

// Kind identifies load balancers.
var Kind = resource.Register(resource.Kind{ID: 22, Name: "load_balancer", FeatureVersion: feature.Version5, NewTable: newBalancerTable})

// HealthCheck is what a backend's host asks of its guest. The zero value is no check.
type HealthCheck struct {
	Port uint16
	// Path is that of an HTTP request. If it is empty, a TCP handshake suffices.
	Path string
}

// Balancer is a statev1.LoadBalancer. It is immutable once it is in a table.
type Balancer struct {
	// ID is set by the table.
	ID uint64
	// Address is in a subnet of the tenant, or else public. Load balancers with disjoint services can share it.
	Address netip.Addr
	// PublicAddressID and ReservationID are 0 unless Address is public.
	PublicAddressID, ReservationID uint64
	// Protocol is TCP, UDP, or 0 for every protocol.
	Protocol uint8
	// PortRanges are disjoint and ascending, for ruleset.UnpackPortRange. Empty matches every port.
	PortRanges    []uint32
	BackendTag    ruleset.TagID
	IsPassthrough bool
	HealthCheck   HealthCheck
	// Label is the name if that is a DNS label, and otherwise empty.
	Label string
}

// IsPublic reports whether the load balancer's clients are outside the tenant.
func (b *Balancer) IsPublic() bool { return b.PublicAddressID != 0 }

// CanBeNextHop reports whether a route may lead to the load balancer, which then gets packets of any protocol and address.
func (b *Balancer) CanBeNextHop() bool { return b.IsPassthrough && b.Protocol == 0 && !b.IsPublic() }

// MatchesService reports whether the load balancer takes packets with this protocol and destination port.
func (b *Balancer) MatchesService(protocol uint8, port uint16) bool {
	return (b.Protocol == 0 || b.Protocol == protocol) && b.OverlapsPorts(port, port)
}

// OverlapsPorts reports whether the load balancer has a destination port from first to last.
func (b *Balancer) OverlapsPorts(first, last uint16) bool {
	return len(b.PortRanges) == 0 || slices.ContainsFunc(b.PortRanges, func(packed uint32) bool {
		low, high := ruleset.UnpackPortRange(packed)
		return low <= last && first <= high
	})
}

func decodeBalancer(message *statev1.LoadBalancer) (*Balancer, error) {
	address, isValid := netip.AddrFromSlice(message.Address)
	if !isValid || message.Protocol > math.MaxUint8 || message.HealthCheckPort > math.MaxUint16 {
		return nil, fmt.Errorf("address %x, protocol %d or health check port %d is malformed",
			message.Address, message.Protocol, message.HealthCheckPort)
	}
	return &Balancer{
		Address: address, PublicAddressID: message.PublicAddressId, ReservationID: message.ReservationId,
		Protocol: uint8(message.Protocol), PortRanges: message.PortRanges, BackendTag: ruleset.TagID(message.BackendTagId),
		IsPassthrough: message.Passthrough, HealthCheck: HealthCheck{uint16(message.HealthCheckPort), message.HealthCheckPath},
		Label: message.DnsLabel,
	}, nil
}

// Encode implements resource.Record.
func (b *Balancer) Encode() resource.Body {
	return &statev1.LoadBalancer{
		Address: b.Address.AsSlice(), PublicAddressId: b.PublicAddressID, ReservationId: b.ReservationID,
		Protocol: uint32(b.Protocol), PortRanges: b.PortRanges, BackendTagId: uint32(b.BackendTag), Passthrough: b.IsPassthrough,
		HealthCheckPort: uint32(b.HealthCheck.Port), HealthCheckPath: b.HealthCheck.Path, DnsLabel: b.Label,
	}
}

// EstimateBytes implements resource.Record.
func (b *Balancer) EstimateBytes() int {
	return int(unsafe.Sizeof(*b)+unsafe.Sizeof(balancerIndex{})/3) + 4*len(b.PortRanges) + len(b.HealthCheck.Path) + len(b.Label)
}

// AddEffect implements resource.Record. A flow that a route sends to the load balancer depends only on its backend's port.
func (b *Balancer) AddEffect(effect *resource.Effect) {
	effect.Prefixes = append(effect.Prefixes, netip.PrefixFrom(b.Address, b.Address.BitLen()))
}
