package model

// HistoryPoint bounds a tenant's writes by their log index and by their version. The two need not belong to the same write.
type HistoryPoint struct{ Index, Version uint64 }

// Covers reports whether p includes every write that other includes.
func (p HistoryPoint) Covers(other HistoryPoint) bool {
	return p.Index >= other.Index && p.Version >= other.Version
}

// PortChange says that a write has added, changed or removed a port on a host.
type PortChange struct {
	HistoryPoint
	HostID uint64
}

// PortHistory has the port changes of all writes of a tenant, up to some version, that Start does not cover.
type PortHistory struct {
	Start   HistoryPoint
	Changes []PortChange
}
