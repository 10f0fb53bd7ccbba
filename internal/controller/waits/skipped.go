package waits

// A wait that skips a frontend still needs some of its hosts. This file finds them, and asks them to leave a silent one.

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/controller/clearance"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
)

const (
	// minBlockedDuration lets a controller that has stalled itself read its links before it takes a frontend for silent.
	minBlockedDuration = 10 * time.Millisecond
	// No host is asked to move if a wait needs more than maxAwaitedHostCount of them, and none twice in a period of
	// awaitedHostInterval.
	maxAwaitedHostCount = 64
	awaitedHostInterval = 250 * time.Millisecond
	// maxEnumeratedPortCount is the size up to which all hosts of a tenant replace a history that is too short.
	maxEnumeratedPortCount = 1024
)

// readPortHistory returns the tenant's history up to the version of wait. It begins at start if that is possible.
func (v *Waiter) readPortHistory(wait *versionWait, start model.HistoryPoint) (history model.PortHistory) {
	end := model.HistoryPoint{Index: wait.index, Version: wait.version}
	history.Start = end
	if start.Covers(end) {
		return history
	}
	v.shards.ReadShardOfID(wait.tenantID, func(state machine.TenantState) {
		history = state.RecentVersions.ListPortChanges(wait.tenantID, start, end)
	})
	// The port count of a deleted tenant is unknown.
	if !start.Covers(history.Start) && wait.portCount > 0 && wait.portCount <= maxEnumeratedPortCount {
		for _, hostID := range v.listAwaitedHosts(&versionWait{versionTarget: wait.versionTarget}) {
			history.Changes = append(history.Changes, model.PortChange{HistoryPoint: history.Start, HostID: hostID})
		}
		history.Start = model.HistoryPoint{}
	}
	return history
}

// awaitedHostFilter limits the requests that a host leave its frontend. It is safe for concurrent use.
type awaitedHostFilter struct {
	// requestCount counts the hosts that were named to the frontends.
	requestCount atomic.Uint64

	mutex sync.Mutex
	// askedHostIDs has the hosts that were asked since clearedAt.
	askedHostIDs map[uint64]bool
	clearedAt    time.Time
}

// sendRequests passes send those of hostIDs that have not been asked lately. send reports whether it has asked them.
func (f *awaitedHostFilter) sendRequests(now time.Time, hostIDs []uint64, send func(hostIDs []uint64) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now.Sub(f.clearedAt) >= awaitedHostInterval {
		f.askedHostIDs, f.clearedAt = map[uint64]bool{}, now
	}
	hostIDs = slices.DeleteFunc(hostIDs, func(hostID uint64) bool { return f.askedHostIDs[hostID] })
	if len(hostIDs) > 0 && send(hostIDs) {
		f.requestCount.Add(uint64(len(hostIDs)))
		for _, hostID := range hostIDs {
			f.askedHostIDs[hostID] = true
		}
	}
}

// handleBlockingPairs asks one host of each pair to leave its skipped frontend, if that is silent. It returns a channel that
// is closed at the next publication of such a frontend, or nil.
func (v *Waiter) handleBlockingPairs(wait *versionWait, result *clearance.Result, pairs []clearance.HostPair) (published <-chan struct{}) {
	hostIDsByFrontend := map[string]map[uint64]bool{}
	var hostCount int
	for _, pair := range pairs {
		for _, hostID := range pair {
			if skipped, isSkipped := result.SkippedFrontends[hostID]; isSkipped {
				if hostIDsByFrontend[skipped.Name] == nil {
					hostIDsByFrontend[skipped.Name] = map[uint64]bool{}
				}
				hostIDsByFrontend[skipped.Name][hostID] = true
				hostCount++
				published = skipped.Published
				break
			}
		}
	}
	now := time.Now()
	if wait.blockedSince.IsZero() {
		wait.blockedSince = now
	}
	if hostCount <= maxAwaitedHostCount && now.Sub(wait.blockedSince) >= minBlockedDuration {
		for name, hostIDs := range hostIDsByFrontend {
			v.claims.awaitedHosts.sendRequests(now, slices.Collect(maps.Keys(hostIDs)), func(hostIDs []uint64) bool {
				return v.members.Hub.SendAwaitedHosts(name, hostIDs)
			})
		}
	}
	return published
}
