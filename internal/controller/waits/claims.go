package waits

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/clearance"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// claimCheckInterval is the least time between two comparisons of the waits with the claims.
	claimCheckInterval = 5 * time.Millisecond
	// claimBatchSize is the number of hosts that a wait looks up while it holds the table's lock.
	claimBatchSize = 1024
	// The hosts of a silent frontend count as connected for failoverDuration. Healthy ones may wait for 2.3 s before they dial
	// another frontend, and then lose the timeout of a handshake, which is 3 s. reconnectTimeout follows.
	failoverDuration = 4 * time.Second
)

// versionTarget is a tenant version, which the log has from index on.
type versionTarget struct {
	tenantID, version uint64
	epoch, index      uint64
}

// frontendClaims is what one link of a frontend has published.
type frontendClaims struct {
	frontend   auth.Identity
	shared     *queryv1.Claim
	receivedAt time.Time
	// isReplaced is true once a later link of the frontend has published.
	isReplaced bool
}

// hostClaim is one frontend's claim for one host.
type hostClaim struct {
	source *frontendClaims
	// own is nil if the source's shared claim covers the host.
	own *ownClaim
}

type ownClaim struct {
	*queryv1.Claim
	*queryv1.HostClaim
}

func (c hostClaim) getClaim() *queryv1.Claim {
	if c.own != nil {
		return c.own.Claim
	}
	return c.source.shared
}

// isFinal reports whether the source will not renew the claim.
func (c hostClaim) isFinal() bool { return c.source.isReplaced || c.own != nil && c.own.IsDisconnected }

func hasReached(claim *queryv1.Claim, shard int, epoch, index uint64) bool {
	return claim.GetEpoch() == epoch && shard < len(claim.GetIndexes()) && claim.Indexes[shard] >= index
}

func (c hostClaim) confirmsTarget(target versionTarget) bool {
	if !hasReached(c.getClaim(), model.ShardOfID(target.tenantID), target.epoch, target.index) {
		return false
	}
	for index := 0; c.own != nil && index+1 < len(c.own.Exceptions); index += 2 {
		if c.own.Exceptions[index] == target.tenantID && c.own.Exceptions[index+1] < target.version {
			return false
		}
	}
	return true
}

// claimWatcher is a goroutine's interest in one host.
type claimWatcher struct {
	hostID uint64
	target versionTarget
	wakeUp chan struct{}
}

// ClaimTable holds the frontends' settlements, so that a wait is a local comparison. It is safe for concurrent use.
type ClaimTable struct {
	// Clearances lets a wait do without most claims.
	Clearances *clearance.Table

	published notify.Signal
	// linkStarted announces a change of linkCount.
	linkStarted        notify.Signal
	fenceConfirmations confirmationQueue
	awaitedHosts       awaitedHostFilter

	mutex      sync.Mutex
	byFrontend map[auth.Identity]*frontendClaims
	byHost     map[uint64][]hostClaim
	watchers   map[*claimWatcher]struct{}
	// linkCount counts the frontends' links. A session that ended before a link's start may have left no claim.
	linkCount uint64
	// The hosts with an ID counter from firstObservedCounter on were enrolled after the start of the last link.
	firstObservedCounter uint64
}

// NewClaimTable returns a table without claims.
func NewClaimTable() *ClaimTable {
	return &ClaimTable{
		Clearances: clearance.NewTable(),
		byFrontend: map[auth.Identity]*frontendClaims{},
		byHost:     map[uint64][]hostClaim{},
		watchers:   map[*claimWatcher]struct{}{},

		firstObservedCounter: math.MaxUint64,
	}
}

// ApplySettlement takes a frontend's next queryv1.Settlement.
func (t *ClaimTable) ApplySettlement(frontend auth.Identity, settlement *queryv1.Settlement) {
	t.fenceConfirmations.addConfirmations(settlement.FenceConfirmations)
	defer t.published.Broadcast()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source := t.byFrontend[frontend]
	if source == nil || settlement.IsComplete {
		if source != nil {
			source.isReplaced = true
		}
		source = &frontendClaims{frontend: frontend}
		t.byFrontend[frontend] = source
		t.linkCount++
		t.firstObservedCounter = math.MaxUint64
		t.linkStarted.Broadcast()
	}
	source.shared = settlement.Shared
	source.receivedAt = time.Now()
	for _, hostID := range settlement.CoveredHostIds {
		t.setClaim(hostID, hostClaim{source: source})
	}
	for _, claims := range settlement.Others {
		for _, host := range claims.Hosts {
			t.setClaim(host.HostId, hostClaim{source, &ownClaim{claims.Claim, host}})
		}
	}
}

// setClaim replaces the source's claim for a host. A claim of a working session also replaces those of ended ones.
func (t *ClaimTable) setClaim(hostID uint64, added hostClaim) {
	replacesFinal := !added.isFinal() && added.getClaim() != nil
	t.byHost[hostID] = append(slices.DeleteFunc(t.byHost[hostID], func(listed hostClaim) bool {
		return listed.source.frontend == added.source.frontend || replacesFinal && listed.isFinal()
	}), added)
}

// removeHosts forgets the claims of the hosts for which isDeleted returns true. It calls that without the lock.
func (t *ClaimTable) removeHosts(isDeleted func(hostID uint64) bool) {
	t.mutex.Lock()
	hostIDs := slices.AppendSeq(make([]uint64, 0, len(t.byHost)), maps.Keys(t.byHost))
	t.mutex.Unlock()
	hostIDs = slices.DeleteFunc(hostIDs, func(hostID uint64) bool { return !isDeleted(hostID) })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, hostID := range hostIDs {
		delete(t.byHost, hostID)
	}
}

// hasClaim reports whether a claim for the host matches.
func (t *ClaimTable) hasClaim(hostID uint64, matches func(hostClaim) bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.byHost[hostID], matches)
}

// hasSaved reports whether a host has saved the changes of its ports up to a position of shard.
func (t *ClaimTable) hasSaved(hostID uint64, shard int, epoch, index uint64) bool {
	return t.hasClaim(hostID, func(claim hostClaim) bool { return hasReached(claim.getClaim(), shard, epoch, index) })
}

func (t *ClaimTable) isConfirmed(hostID uint64, target versionTarget) bool {
	return slices.ContainsFunc(t.byHost[hostID], func(claim hostClaim) bool { return claim.confirmsTarget(target) })
}

// trimConfirmed removes hosts from the end of hostIDs, up to the first that has not confirmed target.
func (t *ClaimTable) trimConfirmed(hostIDs []uint64, target versionTarget) []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(hostIDs) > 0 && t.isConfirmed(hostIDs[len(hostIDs)-1], target) {
		hostIDs = hostIDs[:len(hostIDs)-1]
		if len(hostIDs)%claimBatchSize == 0 {
			t.mutex.Unlock()
			t.mutex.Lock() // The gap admits publications and other waits.
		}
	}
	return hostIDs
}

// listPending returns those of hostIDs that have not confirmed target, the frontends with claims for them if
// they are few, and whether one of them has a session.
func (t *ClaimTable) listPending(
	hostIDs []uint64, target versionTarget,
) (pendingIDs []uint64, sources []auth.Identity, isConnected bool) {
	now := time.Now()
	addBatch := func(batch []uint64) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, hostID := range batch {
			if t.isConfirmed(hostID, target) {
				continue
			}
			pendingIDs = append(pendingIDs, hostID)
			for _, claim := range t.byHost[hostID] {
				isConnected = isConnected || !claim.isFinal() && now.Sub(claim.source.receivedAt) < failoverDuration
				if len(hostIDs) <= maxNamedHostCount && !slices.Contains(sources, claim.source.frontend) {
					sources = append(sources, claim.source.frontend)
				}
			}
		}
	}
	for batch := range slices.Chunk(hostIDs, claimBatchSize) {
		addBatch(batch)
	}
	return pendingIDs, sources, isConnected
}

// watchHost wakes watcher once a claim for hostID confirms its target, instead of any host that it watched before.
func (t *ClaimTable) watchHost(watcher *claimWatcher, hostID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	watcher.hostID = hostID
	t.watchers[watcher] = struct{}{}
}

func (t *ClaimTable) removeWatcher(watcher *claimWatcher) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.watchers, watcher)
}

// wakeWatchers follows the publications until ctx ends. Each check costs one lookup per watcher.
func (t *ClaimTable) wakeWatchers(ctx context.Context) {
	_ = t.published.RunCoalesced(ctx, claimCheckInterval, time.Hour, func() error {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for watcher := range t.watchers {
			if t.isConfirmed(watcher.hostID, watcher.target) {
				notify.Wake(watcher.wakeUp)
			}
		}
		return nil
	})
}
