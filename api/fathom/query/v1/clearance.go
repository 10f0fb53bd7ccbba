// Package queryv1 holds the messages between the controllers and the frontends and gateways.
package queryv1

import (
	"cmp"
	"math"
	"slices"
)

// Covers reports whether c, which may be nil, has reached the position of awaited and has no exception below its version.
func (c *Clearance) Covers(awaited *AwaitedVersion) bool {
	return c.HasReached(awaited) && c.GetExactVersion(awaited.TenantId) >= awaited.Version
}

// HasReached reports whether c, which may be nil, has reached the position of awaited.
func (c *Clearance) HasReached(awaited *AwaitedVersion) bool {
	return c.GetEpoch() == awaited.Epoch && int(awaited.Shard) < len(c.GetIndexes()) && c.Indexes[awaited.Shard] >= awaited.Index
}

// GetExactVersion returns that of the tenant's exception, or the highest number if it has none.
func (c *Clearance) GetExactVersion(tenantID uint64) uint64 {
	index, found := slices.BinarySearchFunc(c.Exceptions, tenantID, func(exception *TenantException, tenantID uint64) int {
		return cmp.Compare(exception.TenantId, tenantID)
	})
	if !found {
		return math.MaxUint64
	}
	return c.Exceptions[index].ExactVersion
}

// CopyWithoutSessions returns a shallow copy of the fields that replace those of the previous clearance.
func (c *Clearance) CopyWithoutSessions() *Clearance {
	return &Clearance{
		ProcessId: c.ProcessId, Epoch: c.Epoch, Indexes: c.Indexes, Exceptions: c.Exceptions,
		RegistrationSequence: c.RegistrationSequence, Registrars: c.Registrars, Registrations: c.Registrations,
	}
}
