package model

import (
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

// Mean sizes of one resource, with its entries in the indexes.
const (
	tenantBytes = 200
	portBytes   = 130
	routeBytes  = 64
	// These are the sizes of optional parts. addressBytes is an entry in the index of addresses.
	addressBytes     = 24
	dnsSettingsBytes = 96
	dnsServerBytes   = 40
)

// estimateOverflowBytes returns what port takes beyond portBytes.
func estimateOverflowBytes(port Port) int {
	if port.overflow == nil {
		return 0
	}
	return int(unsafe.Sizeof(*port.overflow)) + (port.addressCount()-1)*addressBytes
}

// estimateDNSBytes returns 0 for nil.
func estimateDNSBytes(settings *statev1.DnsSettings) uint32 {
	if settings == nil {
		return 0
	}
	return uint32(dnsSettingsBytes + len(settings.Servers)*dnsServerBytes + len(settings.SearchDomain))
}

// EstimateBytes returns about the memory of the shard's tenants. It visits each of them.
func (s *Shard) EstimateBytes() int {
	byteCount := s.PortCount()*portBytes + s.ports.overflowByteCount
	for tenant := range s.Tenants() {
		byteCount += tenantBytes + tenant.RouteCount()*routeBytes + int(tenant.dnsByteCount) + tenant.rules.EstimateBytes()
	}
	return byteCount
}
