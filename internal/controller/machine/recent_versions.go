package machine

// recentVersionCount covers about a second of a busy shard's writes.
const recentVersionCount = 8192

type recentVersion struct{ tenantID, version, index uint64 }

// RecentVersions knows the log indexes of a shard's latest writes. It never affects the result of a command.
type RecentVersions struct {
	// ring holds the last writes. Once it is full, the oldest is at count modulo its length.
	ring  []recentVersion
	count int
}

func (r *RecentVersions) add(tenantID, version, index uint64) {
	if len(r.ring) < recentVersionCount {
		r.ring = append(r.ring, recentVersion{})
	}
	r.ring[r.count%recentVersionCount] = recentVersion{tenantID, version, index}
	r.count++
}

// FindIndex returns the lowest index that is known to include an existing version. That is at most currentIndex.
func (r *RecentVersions) FindIndex(tenantID, version, currentIndex uint64) uint64 {
	for age := range r.ring {
		write := r.ring[(r.count-1-age)%recentVersionCount]
		if write.tenantID == tenantID && write.version <= version {
			return write.index
		}
		currentIndex = write.index // One entry can hold several writes, of which the earlier ones may have left the ring.
	}
	return currentIndex
}
