package waits

// The controllers receive the same from a dead host as from one that is cut off and still forwards, so a wait counts a
// fenced host until that confirms, or the operator states that it is shut down. Below feature.Version5 the log can record
// neither, and timers stand for the confirmation.

import (
	"context"
	"slices"
	"sync"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/geneve"
)

const (
	// failoverTimeout is how long a running host may stay with a frontend that is silent or cut from the controllers.
	failoverTimeout = 5 * time.Second
	// minConfirmationInterval separates the log entries of confirmations, so that those of a fenced rack share few.
	minConfirmationInterval = 10 * time.Millisecond
	// followerProposalDelay is how long yieldToLeader delays a follower.
	followerProposalDelay = time.Second
)

// confirmationQueue holds the confirmations of fences that frontends have passed on. It is safe for concurrent use.
type confirmationQueue struct {
	added notify.Signal

	mutex         sync.Mutex
	confirmations []*queryv1.FenceConfirmation
}

func (q *confirmationQueue) addConfirmations(confirmations []*queryv1.FenceConfirmation) {
	if len(confirmations) == 0 {
		return
	}
	defer q.added.Broadcast()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.confirmations = append(q.confirmations, confirmations...)
}

// takeHostIDs empties the queue, and returns its hosts by epoch.
func (q *confirmationQueue) takeHostIDs() map[uint64][]uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	hostIDsByEpoch := map[uint64][]uint64{}
	for _, confirmation := range q.confirmations {
		hostIDsByEpoch[confirmation.Epoch] = append(hostIDsByEpoch[confirmation.Epoch], confirmation.HostId)
	}
	q.confirmations = nil
	return hostIDsByEpoch
}

// recordFenceConfirmations logs the hosts' confirmations until ctx ends. Every controller receives them, so a follower
// proposes only those that the leader does not. A host repeats a confirmation that a failure loses.
func (v *Waiter) recordFenceConfirmations(ctx context.Context) {
	queue := &v.claims.fenceConfirmations
	_ = queue.added.RunCoalesced(ctx, minConfirmationInterval, time.Hour, func() error {
		for epoch, hostIDs := range queue.takeHostIDs() {
			if v.yieldToLeader(ctx) == nil && v.shards.Node.ShardStatus(model.SystemShard).Applied.Epoch == epoch {
				_ = v.ConfirmFences(ctx, epoch, hostIDs...)
			}
		}
		return nil
	})
}

// yieldToLeader gives the leader of shard 0 the time to log what hosts have confirmed, and returns at once on that leader.
// A follower must then propose what remains, because the leader can be cut from the frontends and keep its quorum.
func (v *Waiter) yieldToLeader(ctx context.Context) error {
	if v.shards.Node.ShardStatus(model.SystemShard).IsLeader {
		return nil
	}
	return notify.Sleep(ctx, followerProposalDelay)
}

// ConfirmFences logs that hostIDs have stopped in epoch. It writes nothing for a host without an unconfirmed fence, and so
// nothing below feature.Version5.
func (v *Waiter) ConfirmFences(ctx context.Context, epoch uint64, hostIDs ...uint64) error {
	hostIDs = slices.DeleteFunc(hostIDs, func(hostID uint64) bool { return !v.isFenceUnconfirmed(hostID) })
	if len(hostIDs) == 0 {
		return nil
	}
	slices.Sort(hostIDs)
	command := &commandv1.SystemCommand{
		FeatureVersion:  uint32(v.shards.System.GetFeatureVersion()),
		ConfirmedFences: &commandv1.EpochHosts{Epoch: epoch, HostIds: slices.Compact(hostIDs)},
	}
	_, err := v.shards.Propose(ctx, model.SystemShard, apicall.MustMarshal(command))
	return err
}

// WaitForFence gives a host that has just been fenced the time to confirm that, or to learn of it from a gateway. It takes
// the shards' answers to the fence's barrier. The fence may still be unconfirmed afterwards.
func (v *Waiter) WaitForFence(ctx context.Context, hostID uint64, answers []*commandv1.ShardAnswer, fencedAt time.Time) error {
	defer containment.StopProcessOnPanic()
	mayRunPort := slices.ContainsFunc(answers, func(answer *commandv1.ShardAnswer) bool {
		return answer.GetHostPortCount() > 0 || answer.GetLastDeparture() != nil
	})
	mayConfirm := mayRunPort || v.claims.mayHaveConnected(hostID)
	for mayRunPort && v.isFenceRecent(hostID) ||
		mayConfirm && v.isFenceUnconfirmed(hostID) && time.Since(fencedAt) < geneve.FenceNoticeDelay {
		if err := notify.Sleep(ctx, pendingListLifetime); err != nil {
			return err
		}
	}
	return nil
}

func (v *Waiter) isFenceUnconfirmed(hostID uint64) bool {
	return v.shards.System.FindHostByID(hostID).IsFenceUnconfirmed
}

// selectUnconfirmedFences returns those of hosts that have an unconfirmed fence.
func (v *Waiter) selectUnconfirmedFences(hosts fleet.HostSet) fleet.HostSet {
	selected := fleet.HostSet{}
	for hostID := range hosts {
		if v.isFenceUnconfirmed(hostID) {
			selected.Add(hostID)
		}
	}
	return selected
}

// isFenceRecent reports whether a host may not know yet of its fence from before feature.Version5.
func (v *Waiter) isFenceRecent(hostID uint64) bool {
	return v.shards.System.FenceTimes.GetNoticeDelay(hostID) > 0
}

// hasHostStopped reports whether a host is fenced or deleted, and counts as forwarding no packets.
func (v *Waiter) hasHostStopped(hostID uint64) bool {
	system := v.shards.System
	if !system.FindHostByID(hostID).HasStopped() && !system.IsHostDeleted(hostID) || v.isFenceRecent(hostID) {
		return false
	}
	return system.GetFeatureVersion() >= feature.Version5 || !v.claims.hasClaim(hostID, func(claim hostClaim) bool {
		return !claim.isFinal() && time.Since(claim.source.receivedAt) < failoverTimeout
	})
}
