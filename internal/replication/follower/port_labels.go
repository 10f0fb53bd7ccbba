package follower

// A shard lacks the DNS labels of its ports if it was loaded from a frontend of release 5, or before the controllers had raised
// old data to feature version 5. The follower then loads that shard again.

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
)

const (
	labelCheckInterval = 250 * time.Millisecond
	// No further shard joins a reload of maxReloadedPortCount ports. A shard gets no changes while it loads, and needs twice
	// its memory.
	maxReloadedPortCount = 100_000
)

// labelReloadDelays follows a reload that has brought no labels, as when its source had not yet applied the finalization.
var labelReloadDelays = backoff.Exponential{Min: time.Second, Max: time.Minute}

// loadPortLabels reloads the shards that lack labels, a few at a time, until ctx ends.
func (f *Follower) loadPortLabels(ctx context.Context) error {
	var failureDelay time.Duration
	for notify.Sleep(ctx, labelCheckInterval+failureDelay) == nil {
		replaced := f.selectShardsWithoutLabels()
		indexes := make([]int, len(replaced))
		for offset, shard := range replaced {
			indexes[offset] = shard.Index()
		}
		if len(replaced) == 0 || !f.ReloadShardsWithLabels(indexes) {
			failureDelay = 0
			continue
		}
		slog.Info("loading snapshots to get the names of ports", "shards", indexes)
		if f.waitForReplacements(ctx, replaced) {
			failureDelay = 0
		} else {
			failureDelay = labelReloadDelays.GetNextDelay(failureDelay)
		}
	}
	return nil
}

// selectShardsWithoutLabels draws the shards of the next reload at random, so that gateways seldom lag in the same one.
func (f *Follower) selectShardsWithoutLabels() []*model.Shard {
	f.RLock()
	defer f.RUnlock()
	f.hasAllLabels.Store(len(f.State.Shards) > 0 && len(listShardsWithoutLabels(f.State)) == 0)
	shards := listShardsAwaitingLabels(f.State)
	rand.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	selectedCount := 0
	for portCount := 0; selectedCount < len(shards) && portCount < maxReloadedPortCount; selectedCount++ {
		portCount += shards[selectedCount].PortCount()
	}
	return shards[:selectedCount]
}

// waitForReplacements returns when snapshots have replaced shards, or ctx has ended.
func (f *Follower) waitForReplacements(ctx context.Context, shards []*model.Shard) (haveLabels bool) {
	for isPending := true; isPending && notify.Sleep(ctx, labelCheckInterval) == nil; {
		f.RLock()
		isPending = slices.ContainsFunc(f.State.Shards, func(current *model.Shard) bool { return slices.Contains(shards, current) })
		haveLabels = !slices.ContainsFunc(listShardsWithoutLabels(f.State), func(lacking *model.Shard) bool {
			return slices.ContainsFunc(shards, func(replaced *model.Shard) bool { return replaced.Index() == lacking.Index() })
		})
		f.RUnlock()
	}
	return haveLabels
}

func listShardsWithoutLabels(state *model.State) []*model.Shard {
	return slices.DeleteFunc(slices.Clone(state.Shards), func(shard *model.Shard) bool { return shard == nil || shard.HasPortLabels() })
}

// CountShardsWithoutLabels returns the number of tenant shards in which no name can be resolved.
func (f *Follower) CountShardsWithoutLabels() int {
	f.RLock()
	defer f.RUnlock()
	return len(listShardsWithoutLabels(f.State))
}

// CountShardsAwaitingLabels is CountShardsWithoutLabels, but 0 before feature version 5.
func (f *Follower) CountShardsAwaitingLabels() int {
	f.RLock()
	defer f.RUnlock()
	return len(listShardsAwaitingLabels(f.State))
}

func listShardsAwaitingLabels(state *model.State) []*model.Shard {
	// The server list needs feature version 5, as the labels do.
	if !state.Registry.Servers().IsActive() {
		return nil
	}
	return listShardsWithoutLabels(state)
}
