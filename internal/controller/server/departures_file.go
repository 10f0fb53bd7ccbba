package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/durable"
)

// openPruner returns a pruner that keeps in directory what it cannot log yet. Without an intact file, a drained host is
// only pending again.
func (v *versionWaiter) openPruner(directory string, tenants *tenantShard) *departurePruner {
	p := &departurePruner{waiter: v, tenants: tenants, path: filepath.Join(directory, fmt.Sprint("settled-departures-", tenants.index))}
	loaded := &commandv1.SettledDepartures{HostIndexes: map[uint64]uint64{}}
	content, _ := os.ReadFile(p.path)
	encoded := content[:max(0, len(content)-crc32.Size)]
	if bytes.Equal(content, appendChecksum(bytes.Clone(encoded))) && loaded.UnmarshalVT(encoded) == nil {
		p.unlogged = loaded
		v.loadedSettlements.Store(tenants.index, loaded.CloneVT())
	}
	return p
}

func appendChecksum(encoded []byte) []byte {
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// saveUnlogged brings the file up to date. The next round repeats a write that fails.
func (p *departurePruner) saveUnlogged() {
	switch {
	case !p.isFileOutdated || p.path == "":
	case p.unlogged == nil:
		err := os.Remove(p.path)
		p.isFileOutdated = err != nil && !errors.Is(err, fs.ErrNotExist)
	default:
		p.isFileOutdated = durable.WriteFile(p.path, appendChecksum(mustMarshal(p.unlogged)), 0o600) != nil
	}
}

// removeReplayedDepartures removes those that the log has restored, and that were settled before this controller's start.
func (v *versionWaiter) removeReplayedDepartures(tenants *tenantShard, epoch uint64) {
	if loaded, isLoaded := v.loadedSettlements.Load(tenants.index); isLoaded {
		tenants.Departures.RemoveSettled(epoch, loaded.(*commandv1.SettledDepartures))
	}
}

// finishReplay applies the loaded file for the last time, once the shard is current.
func (p *departurePruner) finishReplay(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, departurePruneInterval)
	defer cancel()
	v, shardIndex := p.waiter, p.tenants.index
	if _, isLoaded := v.loadedSettlements.Load(shardIndex); isLoaded && v.shards.waitForShard(ctx, shardIndex) == nil {
		v.removeReplayedDepartures(p.tenants, v.shards.node.ShardStatus(shardIndex).Applied.Epoch)
		v.loadedSettlements.Delete(shardIndex)
	}
}
