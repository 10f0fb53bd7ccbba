// Package queryv1 holds the messages between the controllers and the frontends and gateways.
package queryv1

import (
	"cmp"
	"slices"
)

// Covers reports whether c, which may be nil, has reached the position of awaited and has no exception below its version.
func (c *Clearance) Covers(awaited *AwaitedVersion) bool {
	if c.GetEpoch() != awaited.Epoch || int(awaited.Shard) >= len(c.GetIndexes()) || c.Indexes[awaited.Shard] < awaited.Index {
		return false
	}
	index, found := slices.BinarySearchFunc(c.Exceptions, awaited.TenantId, func(exception *TenantException, tenantID uint64) int {
		return cmp.Compare(exception.TenantId, tenantID)
	})
	return !found || c.Exceptions[index].ExactVersion >= awaited.Version
}
