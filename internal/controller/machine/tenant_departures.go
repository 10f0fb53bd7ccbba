package machine

// FindLastIndexes returns, by host ID, the log index of the tenant's last departure up to maxIndex.
func (d *Departures) FindLastIndexes(tenantID, maxIndex uint64) map[uint64]uint64 {
	indexes := map[uint64]uint64{}
	for _, listed := range d.capture() {
		if listed.tenantID == tenantID && listed.index <= maxIndex {
			indexes[listed.hostID] = listed.index
		}
	}
	return indexes
}
