package fleet

// HostSet is a set of host IDs.
type HostSet map[uint64]struct{}

// Add inserts hostIDs.
func (h HostSet) Add(hostIDs ...uint64) {
	for _, hostID := range hostIDs {
		h[hostID] = struct{}{}
	}
}

// Contains reports whether the set has hostID.
func (h HostSet) Contains(hostID uint64) bool {
	_, isFound := h[hostID]
	return isFound
}

// Remove deletes hostIDs.
func (h HostSet) Remove(hostIDs ...uint64) {
	for _, hostID := range hostIDs {
		delete(h, hostID)
	}
}
