package link

import (
	"sync"

	"fathom.example/fathom/internal/replication/witness"
)

// maxShardCount bounds what one host can make a frontend store.
const maxShardCount = 256

// hostPositions holds, for each shard, the highest index that a host has reported in the latest epoch.
type hostPositions struct {
	mutex   sync.Mutex
	epoch   uint64
	highest [maxShardCount]struct{ hostID, index uint64 }
}

// AddHostPositions adds to the known progress what two hosts have applied, which survives a rollback of all servers.
// Progress can stop the controllers, so one host is not enough, and isTrusted must hold for both.
func (c *Client) AddHostPositions(hostID, epoch uint64, indexes []uint64, isTrusted func(hostID uint64) bool) {
	known := &c.hostPositions
	known.mutex.Lock()
	defer known.mutex.Unlock()
	if !isTrusted(hostID) || epoch < known.epoch || len(indexes) == 0 || len(indexes) > maxShardCount {
		return
	}
	if epoch > known.epoch {
		known.epoch = epoch
		clear(known.highest[:])
	}
	confirmed := make([]uint64, len(indexes))
	isConfirmed := false
	for shardIndex, index := range indexes {
		highest := &known.highest[shardIndex]
		if !isTrusted(highest.hostID) {
			highest.index = 0
		}
		if highest.hostID != hostID {
			confirmed[shardIndex] = min(index, highest.index)
			isConfirmed = isConfirmed || confirmed[shardIndex] > 0
		}
		if index > highest.index {
			highest.hostID, highest.index = hostID, index
		}
	}
	if isConfirmed {
		c.progressStore.AddProgress(witness.NewProgress(epoch, confirmed))
	}
}
