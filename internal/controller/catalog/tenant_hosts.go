package catalog

import "fathom.example/fathom/internal/model"

// SelectHostIDs returns those of hostIDs that have a port of tenant. Its cost does not grow with a large tenant's size.
func (s *Shard) SelectHostIDs(tenant *model.Tenant, hostIDs []uint64) (selected []uint64) {
	portCountByHost := s.usages[tenant.ID()].countPortsByHost(tenant)
	for _, hostID := range hostIDs {
		if portCountByHost[hostID] > 0 {
			selected = append(selected, hostID)
		}
	}
	return selected
}
