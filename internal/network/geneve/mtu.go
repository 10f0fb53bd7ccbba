package geneve

import "fmt"

const (
	// DefaultUnderlayMTU is also the lowest MTU of the network between a cluster's hosts and gateways.
	DefaultUnderlayMTU = 1500
	// MaxUnderlayMTU is the highest.
	MaxUnderlayMTU = 9000
	// encapsulationLength is the length of the outer IPv6, UDP and Geneve headers. An IPv4 underlay has the same
	// tenant MTU, so that a cluster can have hosts of both families.
	encapsulationLength = 40 + 8 + HeaderLength

	// TenantMTU is the length of the longest tenant IP packet with DefaultUnderlayMTU. Every cluster carries it.
	TenantMTU = DefaultUnderlayMTU - encapsulationLength
	// MaxTenantMTU is the same with MaxUnderlayMTU.
	MaxTenantMTU = MaxUnderlayMTU - encapsulationLength
	// MaxDatagramLength is the length of the longest UDP payload, of data and of control messages, in any cluster.
	MaxDatagramLength = HeaderLength + MaxTenantMTU
)

// ComputeTenantMTU returns the length of the longest tenant IP packet for underlayMTU, where 0 means the default.
func ComputeTenantMTU(underlayMTU int) (int, error) {
	if underlayMTU == 0 {
		return TenantMTU, nil
	}
	if underlayMTU < DefaultUnderlayMTU || underlayMTU > MaxUnderlayMTU {
		return 0, fmt.Errorf("underlay-mtu %d: expected %d to %d", underlayMTU, DefaultUnderlayMTU, MaxUnderlayMTU)
	}
	return underlayMTU - encapsulationLength, nil
}
