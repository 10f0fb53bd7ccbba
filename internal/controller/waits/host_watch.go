package waits

import (
	"context"
	"slices"
	"sync"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

const (
	// A wait for at most maxNamedHostCount hosts also asks their frontends once, which then send the version at once.
	maxNamedHostCount = 128
	// namedQueryTimeout bounds that query. Hosts that take longer confirm through their claims.
	namedQueryTimeout = 500 * time.Millisecond
	// pendingListLifetime is the time for which the waits of one watch share its list of pending hosts.
	pendingListLifetime = 50 * time.Millisecond
)

// hostWatch follows the hosts that must confirm a version, for all the waits that share it.
type hostWatch struct {
	waiter  *Waiter
	watcher claimWatcher
	// confirmed is closed when no host is pending.
	confirmed chan struct{}
	cancel    context.CancelFunc
	// waitCount is guarded by Waiter.mutex.
	waitCount int
	// isBatch is set if the waits may have earlier versions than the watcher. It is set before a wait gets the watch.
	isBatch bool
	// loggingOnce logs the departures that the watch has settled.
	loggingOnce sync.Once

	mutex sync.Mutex
	// pendingIDs may include hosts that have confirmed since listedAt. Its elements are immutable.
	pendingIDs []uint64
	listedAt   time.Time
	// connectedAt is the start of the watch, or the last time at which a pending host had a session.
	connectedAt time.Time
}

// joinWatch returns a watch of the hosts of wait, and the function that leaves it. The last wait that leaves ends it.
func (v *Waiter) joinWatch(wait *versionWait) (watch *hostWatch, leave func()) {
	key := wait.versionTarget
	key.index = 0
	v.mutex.Lock()
	defer v.mutex.Unlock()
	tenant := wait.getTenantKey()
	switch watch = v.tenantWatches[key]; {
	case !wait.isWholeTenant():
		watch = v.startWatch(wait, nil)
	case watch != nil:
	case wait.isOfLargeTenant() && v.exactWatchCounts[tenant] >= maxExactWatchCount:
		watch = v.joinBatch(wait)
	default:
		watch = v.startWatch(wait, nil)
		v.tenantWatches[key] = watch
		v.exactWatchCounts[tenant]++
	}
	watch.waitCount++
	return watch, func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if watch.waitCount--; watch.waitCount == 0 {
			watch.cancel()
			if v.tenantWatches[key] == watch {
				delete(v.tenantWatches, key)
				if v.exactWatchCounts[tenant]--; v.exactWatchCounts[tenant] == 0 {
					delete(v.exactWatchCounts, tenant)
				}
			}
			if v.openBatches[tenant] == watch {
				delete(v.openBatches, tenant)
			}
		}
	}
}

// startWatch lists the hosts once closeBatch, unless that is nil, has returned. The watcher's target may change until then.
func (v *Waiter) startWatch(wait *versionWait, closeBatch func(*hostWatch)) *hostWatch {
	ctx, cancel := context.WithCancel(context.Background())
	w := &hostWatch{
		waiter: v, confirmed: make(chan struct{}), cancel: cancel,
		watcher: claimWatcher{target: wait.versionTarget, wakeUp: make(chan struct{}, 1)}, connectedAt: time.Now(),
	}
	w.mutex.Lock() // No wait may read pendingIDs before it is set.
	go func() {
		if closeBatch != nil {
			closeBatch(w)
		}
		w.pendingIDs = v.listAwaitedHosts(wait)
		w.mutex.Unlock()
		w.followClaims(ctx)
	}()
	return w
}

func (w *hostWatch) followClaims(ctx context.Context) {
	claims := w.waiter.claims
	defer claims.removeWatcher(&w.watcher)
	for isFirst := true; ; isFirst = false {
		w.mutex.Lock()
		w.pendingIDs = claims.trimConfirmed(w.pendingIDs, w.watcher.target)
		pendingIDs := w.pendingIDs
		w.mutex.Unlock()
		if len(pendingIDs) == 0 {
			close(w.confirmed)
			return
		}
		if isFirst && len(pendingIDs) <= maxNamedHostCount {
			go w.askFrontends(ctx, pendingIDs)
		}
		claims.watchHost(&w.watcher, pendingIDs[len(pendingIDs)-1])
		select {
		case <-w.watcher.wakeUp:
		case <-ctx.Done():
			return
		}
	}
}

// askFrontends names a few hosts once to the frontends that have claims for them.
func (w *hostWatch) askFrontends(ctx context.Context, hostIDs []uint64) {
	pendingIDs, sources, _ := w.waiter.claims.listPending(hostIDs, w.watcher.target)
	frontends := slices.DeleteFunc(w.waiter.members.Hub.ListMembers(auth.RoleFrontend), func(member link.Member) bool {
		return !slices.Contains(sources, member.Identity)
	})
	w.queryFrontends(ctx, frontends, pendingIDs, namedQueryTimeout)
}

// queryFrontends removes those of hostIDs that frontends confirm.
func (w *hostWatch) queryFrontends(ctx context.Context, frontends []link.Member, hostIDs []uint64, timeout time.Duration) {
	target := w.watcher.target
	request := &queryv1.Request{Query: &queryv1.Request_Wait{Wait: &queryv1.WaitRequest{
		TenantId: target.tenantID, Version: target.version, HostIds: hostIDs, TimeoutMs: uint32(timeout.Milliseconds()),
	}}}
	for answer := range w.waiter.members.QueryListedMembers(ctx, frontends, request) {
		if w.applyAnswer(answer.Response.GetWait()) {
			return
		}
	}
}

// applyAnswer takes a frontend's answer, and reports whether no host is pending.
func (w *hostWatch) applyAnswer(progress *queryv1.WaitResponse) bool {
	confirmedIDs := fleet.HostSet{}
	confirmedIDs.Add(progress.GetConfirmedHostIds()...)
	defer notify.Wake(w.watcher.wakeUp)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingIDs = slices.DeleteFunc(slices.Clone(w.pendingIDs), confirmedIDs.Contains)
	if len(progress.GetPendingHostIds()) > 0 {
		w.connectedAt = time.Now()
	}
	return len(w.pendingIDs) == 0
}

// listPending returns the hosts that have not confirmed, and the time since one of them had a session.
func (w *hostWatch) listPending() (hostIDs []uint64, unreachableTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lifetime := pendingListLifetime
	if w.isBatch {
		lifetime = max(lifetime, time.Duration(len(w.pendingIDs))*batchLifetimePerHost)
	}
	if time.Since(w.listedAt) >= lifetime {
		var isConnected bool
		w.pendingIDs, _, isConnected = w.waiter.claims.listPending(w.pendingIDs, w.watcher.target)
		w.pendingIDs = w.waiter.removeStoppedHosts(w.watcher.target.tenantID, w.pendingIDs)
		w.listedAt = time.Now()
		if isConnected || slices.ContainsFunc(w.waiter.selectRetiredHosts(w.pendingIDs), w.waiter.isFenceRecent) {
			w.connectedAt = w.listedAt
		}
		notify.Wake(w.watcher.wakeUp)
	}
	return w.pendingIDs, max(0, w.listedAt.Sub(w.connectedAt))
}

// getUnreachableTime is that of listPending. While the watched host has a session, it looks up no other.
func (w *hostWatch) getUnreachableTime() time.Duration {
	if w.isWatchedHostConnected() {
		return 0
	}
	_, unreachableTime := w.listPending()
	return unreachableTime
}

func (w *hostWatch) isWatchedHostConnected() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, _, isConnected := w.waiter.claims.listPending(w.pendingIDs[max(0, len(w.pendingIDs)-1):], w.watcher.target)
	if isConnected {
		w.connectedAt = time.Now()
	}
	return isConnected
}

// listFinalPending is the answer of a wait that ends. A few hosts are named to all frontends first, because claims lag.
// The many waits of a batch do without that.
func (w *hostWatch) listFinalPending(ctx context.Context) []uint64 {
	hostIDs, _ := w.listPending()
	if len(hostIDs) > 0 && len(hostIDs) <= maxNamedHostCount && !w.isBatch {
		w.queryFrontends(ctx, w.waiter.members.Hub.ListMembers(auth.RoleFrontend), hostIDs, 0)
	}
	hostIDs, _ = w.listPending()
	return hostIDs
}
