package follower

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/listing"
	"fathom.example/fathom/internal/replication/witness"
)

const (
	// listingRetryInterval separates the attempts of a step that waits for something other than a change of the list.
	listingRetryInterval = 20 * time.Millisecond
	// saveRetryInterval separates the attempts to save a removal.
	saveRetryInterval = time.Second
	// A peer barrier is the second choice, because it ends the benefits of other servers' graceful stops. It follows
	// minPeerBarrierDelay without a quorum, which outlasts an election, or else maxPeerBarrierDelay without a read.
	minPeerBarrierDelay = time.Second
	maxPeerBarrierDelay = 5 * time.Second
	// peerCatchUpTimeout is the time in which the replica must reach a peer's positions before the next peer is asked.
	peerCatchUpTimeout = 3 * time.Second
	// stopAnnouncementTimeout bounds announceStop.
	stopAnnouncementTimeout = time.Second
)

var errUnverified = errors.New("the process needs a quorum of every shard, or a running listed peer, to verify its replica")

// lister drives the listing.Member of a follower. The follower's write lock guards member and list.
type lister struct {
	follower *Follower
	member   *listing.Member
	store    *witness.RemovalStore
	// list is the replica's as of the last handleSystemChange.
	list *model.ServerList
	// listChanged fires after each change of list and each refutation, and updated after each call of member.Update.
	listChanged, updated notify.Signal
	// These copy the state of the replica and of member for readers without the lock.
	isVerified, isUnpermitted, needsRead atomic.Bool
	peerError                            atomic.Pointer[error]
}

func newLister(f *Follower) *lister {
	store, saved := witness.OpenRemovalStore(f.config.Credentials)
	identity := f.config.Credentials.Identity()
	l := &lister{follower: f, store: store}
	l.member = listing.NewMember(listing.Config{
		Role: string(identity.Role), Name: identity.Name, ProcessID: f.GetProcessID(), PredecessorID: f.config.PredecessorID,
		Saved: listing.Removal{Epoch: saved.GetEpoch(), Index: saved.GetIndex()}, PreparePeerBarrier: f.config.PreparePeerBarrier,
		HandleRefutation: func() {
			slog.Warn("a host has a removal that this server has confirmed and lost: its credentials directory was rolled back")
			l.listChanged.Broadcast()
		},
	}, f.State)
	return l
}

// handleSystemChange requires the write lock.
func (l *lister) handleSystemChange() {
	if list := l.follower.State.Registry.Servers(); list != l.list {
		l.list = list
		l.member.HandleListChange()
		l.listChanged.Broadcast()
	}
}

// checkVerification returns nil while the process may serve.
func (l *lister) checkVerification() error {
	if l.isVerified.Load() {
		return nil
	}
	if err := l.peerError.Load(); err != nil {
		return errors.Join(errUnverified, *err)
	}
	return errUnverified
}

func (l *lister) isSystemShardCurrent() bool {
	return l.follower.GetShardStaleness(model.SystemShard) <= 2*feed.FreshnessLimit
}

// update runs call, which may be nil, with the write lock, and reports the member's resulting state.
func (l *lister) update(call func()) {
	f := l.follower
	f.Lock()
	defer f.Unlock()
	if call != nil {
		call()
	}
	if f.Subscriber.CheckReadiness() != nil {
		return
	}
	f.SetListing(l.member.Update(l.isSystemShardCurrent()))
	l.isUnpermitted.Store(!l.member.IsPermitted())
	l.needsRead.Store(l.member.NeedsRead())
	if isVerified := !f.State.IsUnverified; l.isVerified.Swap(isVerified) != isVerified {
		slog.Info("the verification of the replica changed", "is_verified", isVerified, "is_listed", l.member.IsListed())
	}
	l.updated.Broadcast()
}

// run keeps the process listed and verified until ctx ends.
func (l *lister) run(ctx context.Context) {
	startedAt := time.Now()
	if l.follower.WaitUntilReady(ctx) != nil {
		return
	}
	notify.RunAll(ctx, l.followList, l.runReads, func(ctx context.Context) { l.runPeerBarriers(ctx, startedAt) })
}

func (l *lister) followList(ctx context.Context) {
	for ctx.Err() == nil {
		changed := l.listChanged.Next()
		var removal listing.Removal
		var isUnsaved bool
		l.update(func() { removal, isUnsaved = l.member.GetUnsavedRemoval() })
		var retry <-chan time.Time
		if isUnsaved {
			isSaved := l.store.SaveRemoval(removal.Epoch, removal.Index)
			l.update(func() { l.member.RecordSave(removal, isSaved) })
			if !isSaved {
				retry = time.After(saveRetryInterval)
			}
		}
		if l.isUnpermitted.Load() && l.isVerified.Load() { // The process suspends its service once it reaches a quorum.
			retry = time.After(feed.FreshnessLimit)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// waitUntilUnverified returns false if ctx ends first.
func (l *lister) waitUntilUnverified(ctx context.Context) bool {
	return l.updated.WaitUntil(ctx, func() bool { return !l.isVerified.Load() }) == nil && ctx.Err() == nil
}

func (l *lister) runReads(ctx context.Context) {
	for l.updated.WaitUntil(ctx, l.needsRead.Load) == nil && ctx.Err() == nil {
		updated := l.updated.Next()
		l.follower.RLock()
		barrier, isUseful := l.member.StartRead()
		l.follower.RUnlock()
		if !isUseful {
			select {
			case <-updated:
			case <-ctx.Done():
			}
		} else if l.readAllShards(ctx) {
			l.update(func() { l.member.CompleteBarrier(barrier, model.Positions{}) })
		}
	}
}

// readAllShards reports whether each shard has been read since the call. Under load, few single reads find all of them current.
func (l *lister) readAllShards(ctx context.Context) bool {
	pendingShards, err := l.follower.ReadBarrier(ctx)
	for err == nil && len(pendingShards) > 0 && l.needsRead.Load() && notify.Sleep(ctx, feed.HeartbeatInterval) == nil {
		var unreadShards []int
		unreadShards, err = l.follower.ReadBarrier(ctx)
		pendingShards = slices.DeleteFunc(pendingShards, func(shard int) bool { return !slices.Contains(unreadShards, shard) })
	}
	return err == nil && len(pendingShards) == 0
}

// runPeerBarriers is called when the replica has caught up. The time that it took to load is no reason to ask a peer.
func (l *lister) runPeerBarriers(ctx context.Context, startedAt time.Time) {
	var peers []string
	unverifiedSince, quorumSeenAt := time.Now(), startedAt
	if l.follower.GetFreshOfferAge() < minPeerBarrierDelay {
		quorumSeenAt = unverifiedSince
	}
	for notify.Sleep(ctx, listingRetryInterval) == nil {
		if l.isVerified.Load() {
			l.waitUntilUnverified(ctx)
			unverifiedSince, quorumSeenAt = time.Now(), time.Now()
		}
		if !l.follower.NeedsMemberSources() || l.follower.IsBehindSources() {
			quorumSeenAt = time.Now()
		}
		if time.Since(quorumSeenAt) < minPeerBarrierDelay && time.Since(unverifiedSince) < maxPeerBarrierDelay {
			continue
		}
		if len(peers) == 0 {
			peers = l.follower.ListPeers()
		}
		if len(peers) > 0 {
			if err := l.runPeerBarrier(ctx, peers[0]); err != nil {
				l.peerError.Store(new(fmt.Errorf("peer %s: %w", peers[0], err)))
			}
			peers = peers[1:]
		}
		if len(peers) == 0 {
			_ = notify.Sleep(ctx, feed.FreshnessLimit)
		}
	}
}

func (l *lister) runPeerBarrier(ctx context.Context, address string) error {
	f := l.follower
	f.RLock()
	barrier, request := l.member.StartPeerBarrier()
	f.RUnlock()
	if request == nil {
		return errors.New("not asked: this server is not listed at this address, or lacks " + witness.RemovalFileName)
	}
	answer, err := f.ReachPeerBarrier(ctx, address, request)
	if err == nil {
		barrier.PeerRemovalCount = answer.RemovalCount
		l.update(func() { l.member.CompleteBarrier(barrier, model.DecodePositions(answer.Positions)) })
	}
	return err
}

// ReachPeerBarrier sends request to the member at address, and returns its answer once the replica has reached that.
func (f *Follower) ReachPeerBarrier(ctx context.Context, address string, request *feedv1.PeerBarrierRequest) (*feedv1.PeerBarrier, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answer, err := f.RequestPeerBarrier(ctx, address, request)
	for deadline := time.Now().Add(peerCatchUpTimeout); err == nil; err = notify.Sleep(ctx, listingRetryInterval) {
		f.RLock()
		isReached := f.State.Positions.Covers(model.DecodePositions(answer.Positions))
		f.RUnlock()
		if isReached {
			return answer, nil
		}
		if time.Now().After(deadline) {
			return nil, errors.New("the replica has not reached its positions")
		}
	}
	return nil, err
}

func (f *Follower) answerPeerBarrier(peer auth.Identity, request *feedv1.PeerBarrierRequest) (answer *feedv1.PeerBarrier, err error) {
	f.lister.update(func() {
		var positions model.Positions
		if positions, err = f.lister.member.AnswerPeerBarrier(string(peer.Role), peer.Name, request); err == nil {
			answer = &feedv1.PeerBarrier{Positions: positions.Encode(), RemovalCount: f.State.GetVerifiedRemovalCount()}
		}
	})
	slog.Info("answered a peer barrier", "peer", peer.String(), "error", err)
	return answer, err
}

// announceStop ends the service of the process, and records that in the server list if it reaches a quorum. Waits then do not
// depend on a stopped gateway, and a frontend's successor may inherit its sessions.
func (l *lister) announceStop(ctx context.Context) {
	f := l.follower
	l.update(l.member.Stop)
	ctx, cancel := context.WithTimeout(ctx, stopAnnouncementTimeout)
	defer cancel()
	isPending := func() bool {
		f.RLock()
		defer f.RUnlock()
		return l.member.IsListed() && !l.member.IsStopRecorded()
	}
	for ctx.Err() == nil && isPending() && l.isSystemShardCurrent() {
		_ = notify.Sleep(ctx, listingRetryInterval/4) // The loop ends with ctx.
	}
}
