package follower

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/base/notify"
)

const repairCheckInterval = 250 * time.Millisecond

// repairDelays separates the snapshots that a replica loads to restore quarantined tenants. Each delays the changes of a
// shard's other tenants, so a tenant that fails again and again must not cause many. Up to as much again is added at
// random, so that replicas do not reload together. The delay starts again after repairDelays.Max without a need for repair.
var repairDelays = backoff.Exponential{Min: time.Second, Max: 10 * time.Minute}

// repairShards reloads the shards that have a quarantined tenant, until ctx ends. A snapshot does not repeat the change that
// has failed, and omits a resource that the tenant has deleted since.
func (f *Follower) repairShards(ctx context.Context) error {
	var delay time.Duration
	var dueAt, neededAt time.Time
	for notify.Sleep(ctx, repairCheckInterval) == nil {
		now := time.Now()
		shards := f.listShardsToRepair()
		if len(shards) == 0 {
			dueAt = time.Time{}
			continue
		}
		if now.Sub(neededAt) > repairDelays.Max {
			delay = 0
		}
		neededAt = now
		if dueAt.IsZero() {
			delay = repairDelays.GetNextDelay(delay)
			dueAt = now.Add(delay + rand.N(delay))
		}
		if now.After(dueAt) && f.ReloadShards(shards) {
			slog.Info("loading snapshots to restore quarantined tenants", "shards", shards)
			dueAt = time.Time{}
		}
	}
	return nil
}

// listShardsToRepair also brings the report of failures up to date.
func (f *Follower) listShardsToRepair() (shards []int) {
	f.RLock()
	defer f.RUnlock()
	f.reportQuarantinedTenants()
	for index, shard := range f.State.Shards {
		if shard.NeedsRepair() {
			shards = append(shards, index)
		}
	}
	return shards
}

// reportQuarantinedTenants requires the lock.
func (f *Follower) reportQuarantinedTenants() {
	f.State.Failures.SetUnrepaired(containment.StageReplica, f.State.ListQuarantinedTenants())
}

// containEncoder makes a panic of encode fail that snapshot alone. Its subscriber then turns to another source.
func containEncoder(encode func(emit func([]byte) error) error) func(emit func([]byte) error) error {
	return func(emit func([]byte) error) (err error) {
		defer func() {
			if value := recover(); value != nil {
				err = fmt.Errorf("encode the snapshot: %w", containment.NewPanicError(value))
			}
		}()
		return encode(emit)
	}
}
