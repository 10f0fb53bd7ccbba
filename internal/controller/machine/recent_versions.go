package machine

import (
	"math"

	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
)

const (
	// recentVersionCount covers about a second of a busy shard's writes.
	recentVersionCount = 8192
	// A write that changes more than maxRecordedHostCount ports is recorded with anyHostID.
	maxRecordedHostCount = 8
	anyHostID            = math.MaxUint64
)

// recentVersion is a write, with one host whose ports it has changed. hostID is 0 if there is none.
type recentVersion struct{ tenantID, version, index, hostID uint64 }

// RecentVersions knows the log indexes and the hosts of a shard's latest writes. It never affects the result of a command.
type RecentVersions struct {
	// ring holds the last writes, once for each of their hosts. Once it is full, the oldest is at count modulo its length.
	ring  []recentVersion
	count int
}

// AddWrite records the write at index.
func (r *RecentVersions) AddWrite(result *catalog.Result, index uint64) {
	var buffer [maxRecordedHostCount]uint64
	for _, hostID := range appendChangedHosts(buffer[:0], result) {
		r.addEntry(recentVersion{result.TenantID, result.Version, index, hostID})
	}
}

// appendChangedHosts appends at least one value of recentVersion.hostID to the empty hostIDs.
func appendChangedHosts(hostIDs []uint64, result *catalog.Result) []uint64 {
	if result.ChangesSubnets || result.Change.GetDeleteTenant() || len(result.LeftHostIDs) > maxRecordedHostCount {
		return append(hostIDs, anyHostID)
	}
	hostIDs = append(hostIDs, result.LeftHostIDs...)
	for _, mutation := range result.Change.GetMutations() {
		if port := mutation.GetPutPort(); port != nil && len(hostIDs) == maxRecordedHostCount {
			return append(hostIDs[:0], anyHostID)
		} else if port != nil {
			hostIDs = append(hostIDs, port.HostId)
		}
	}
	if len(hostIDs) == 0 {
		hostIDs = append(hostIDs, 0)
	}
	return hostIDs
}

func (r *RecentVersions) addEntry(write recentVersion) {
	if len(r.ring) < recentVersionCount {
		r.ring = append(r.ring, recentVersion{})
	}
	r.ring[r.count%recentVersionCount] = write
	r.count++
}

func (r *RecentVersions) getWrite(age int) recentVersion {
	return r.ring[(r.count-1-age)%recentVersionCount]
}

// FindIndex returns the lowest index that is known to include an existing version. That is at most currentIndex.
func (r *RecentVersions) FindIndex(tenantID, version, currentIndex uint64) uint64 {
	for age := range r.ring {
		write := r.getWrite(age)
		if write.tenantID == tenantID && write.version <= version {
			return write.index
		}
		currentIndex = write.index // One entry can hold several writes, of which the earlier ones may have left the ring.
	}
	return currentIndex
}

// ListPortChanges returns the tenant's history up to end, whose index includes its version. It starts at or before start,
// unless that precedes the oldest recorded write, or one that may have changed any port.
func (r *RecentVersions) ListPortChanges(tenantID uint64, start, end model.HistoryPoint) model.PortHistory {
	history := model.PortHistory{Start: end}
	// Each write is complete only once an earlier one follows it in this loop, because the ring may have lost its first part.
	for age := 0; age < len(r.ring) && !start.Covers(history.Start); age++ {
		write := r.getWrite(age)
		history.Start.Index = min(history.Start.Index, write.index)
		if count := len(history.Changes); count > 0 && history.Changes[count-1].Index > write.index {
			history.Start.Version = min(history.Start.Version, history.Changes[count-1].Version-1)
		}
		if write.tenantID != tenantID || write.version > end.Version {
			continue
		}
		history.Start.Version = write.version
		if write.hostID == anyHostID {
			break
		}
		point := model.HistoryPoint{Index: write.index, Version: write.version}
		history.Changes = append(history.Changes, model.PortChange{HistoryPoint: point, HostID: write.hostID})
	}
	return history
}
