package model

// Mean sizes of one resource, with its entries in the indexes.
const (
	tenantBytes = 200
	portBytes   = 130
	routeBytes  = 64
)

// EstimateBytes returns about the memory of the shard's tenants. It visits each of them.
func (s *Shard) EstimateBytes() int {
	byteCount := s.PortCount() * portBytes
	for tenant := range s.Tenants() {
		byteCount += tenantBytes + tenant.RouteCount()*routeBytes + tenant.rules.EstimateBytes()
	}
	return byteCount
}
