package waits

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/model"
)

// epochPollInterval is the period of checks while some host lacks a slice of the current epoch.
const epochPollInterval = 250 * time.Millisecond

// recordEpochProgress saves which hosts have a slice of the current epoch, until ctx ends. Only the
// log can keep that: a host that goes offline later must not become pending when the frontends restart.
func (v *Waiter) recordEpochProgress(ctx context.Context) {
	for notify.Sleep(ctx, epochPollInterval) == nil {
		epoch, hostIDs := v.shards.System.ListPreviousEpochHosts()
		hostIDs = slices.DeleteFunc(hostIDs, func(hostID uint64) bool { return !v.claims.hasSaved(hostID, model.SystemShard, epoch, 0) })
		if len(hostIDs) > 0 && v.yieldToLeader(ctx) == nil {
			_ = v.proposeSynchronized(ctx, epoch, hostIDs) // The next iteration repeats a proposal that fails.
		}
	}
}

// proposeSynchronized logs that hostIDs, which are sorted, have a slice of epoch. It leaves out those that the log has.
func (v *Waiter) proposeSynchronized(ctx context.Context, epoch uint64, hostIDs []uint64) error {
	currentEpoch, pendingIDs := v.shards.System.ListPreviousEpochHosts()
	pendingIDs = slices.DeleteFunc(pendingIDs, func(hostID uint64) bool {
		_, isSynchronized := slices.BinarySearch(hostIDs, hostID)
		return !isSynchronized
	})
	version, err := v.shards.GetFeatureVersion()
	if err != nil || currentEpoch != epoch || len(pendingIDs) == 0 {
		return err
	}
	command := &commandv1.SystemCommand{
		FeatureVersion: uint32(version), SynchronizedHosts: &commandv1.EpochHosts{Epoch: epoch, HostIds: pendingIDs},
	}
	_, err = v.shards.Propose(ctx, model.SystemShard, apicall.MustMarshal(command))
	return err
}

// waitForEpoch returns the hosts that matter to wait and may still hold the state of a previous epoch.
// Their version reports prove nothing, because they may refer to discarded versions.
func (v *Waiter) waitForEpoch(
	ctx context.Context, wait *versionWait, deadline time.Time, maxIdleTime time.Duration,
) (pendingIDs []uint64, err error) {
	lastProgressAt := time.Now()
	for {
		epoch, hostIDs := v.shards.System.ListPreviousEpochHosts()
		if epoch != wait.epoch {
			return nil, apierror.New(connect.CodeUnavailable, "the cluster is starting a new epoch")
		}
		// No previous epoch knows a tenant that was created in this one.
		mayBeOnAnyHost := wait.isWholeTenant() && wait.isTenantOlderThanEpoch
		hostIDs = slices.DeleteFunc(hostIDs, func(hostID uint64) bool {
			return !wait.portHostIDs.Contains(hostID) && !mayBeOnAnyHost
		})
		if len(hostIDs) < len(pendingIDs) {
			lastProgressAt = time.Now()
		}
		pendingIDs = hostIDs
		if len(pendingIDs) == 0 || time.Now().After(deadline) || time.Since(lastProgressAt) > maxIdleTime {
			return pendingIDs, nil
		}
		if notify.Sleep(ctx, min(epochPollInterval/2, time.Until(deadline))) != nil {
			return pendingIDs, nil
		}
	}
}
