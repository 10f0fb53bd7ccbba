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
		version, err := v.shards.GetFeatureVersion()
		if err != nil || !v.shards.Node.ShardStatus(model.SystemShard).IsLeader {
			continue
		}
		epoch, pendingIDs := v.shards.System.ListPreviousEpochHosts()
		if len(pendingIDs) == 0 {
			continue
		}
		synchronized := &commandv1.EpochHosts{Epoch: epoch}
		for _, hostID := range pendingIDs {
			if v.claims.hasSaved(hostID, model.SystemShard, epoch, 0) {
				synchronized.HostIds = append(synchronized.HostIds, hostID)
			}
		}
		if len(synchronized.HostIds) > 0 {
			command := &commandv1.SystemCommand{FeatureVersion: uint32(version), SynchronizedHosts: synchronized}
			// The next iteration repeats a proposal that fails.
			_, _ = v.shards.Propose(ctx, model.SystemShard, apicall.MustMarshal(command))
		}
	}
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
