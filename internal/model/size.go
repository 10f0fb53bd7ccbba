package model

import "unsafe"

// Mean sizes of one resource, with its entries in the indexes.
const (
	tenantBytes = 200
	portBytes   = 130
	// addressBytes is an entry in the index of addresses, for each address after a port's first.
	addressBytes = 24
)

// estimateOverflowBytes returns what port takes beyond portBytes.
func estimateOverflowBytes(port Port) int {
	if port.overflow == nil {
		return 0
	}
	return int(unsafe.Sizeof(*port.overflow)) + (port.addressCount()-1)*addressBytes
}

// EstimateBytes returns about the memory of the shard's tenants. It visits each of them.
func (s *Shard) EstimateBytes() int { return s.EstimateBytesInSteps(func() {}) }

// EstimateBytesInSteps is EstimateBytes, and calls yield after each page of tenants. The shard may change during that call.
func (s *Shard) EstimateBytesInSteps(yield func()) int {
	byteCount := s.PortCount()*portBytes + s.ports.overflowByteCount + s.ports.labels.estimateBytes()
	for index := 0; index < len(s.tenants.records.pages); index++ {
		for _, tenant := range s.tenants.records.pages[index] {
			if tenant != nil {
				byteCount += tenantBytes + tenant.estimateTableBytes() + tenant.rules.EstimateBytes()
			}
		}
		yield()
	}
	return byteCount
}
