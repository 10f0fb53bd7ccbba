package writes

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

const (
	lagCheckInterval = 50 * time.Millisecond
	// An overloaded member is often unresponsive for moments. Its lag counts for maxCountedSilence after its last report,
	// or its queue would seem to drain each time.
	maxCountedSilence = 3 * time.Second
)

// watchLoad updates the limits on writes until ctx ends.
func (p *Pipeline) watchLoad(ctx context.Context) {
	var lastReason string
	for notify.Sleep(ctx, lagCheckInterval) == nil {
		// A gateway's replica has the same rule indexes as a frontend's.
		if !p.replicaSize.recordSizes(p.hub.ListMembers(auth.RoleGateway)) && p.replicaSize.describeShortage() == "" {
			p.replicaSize.recordSizes(p.hub.ListMembers(auth.RoleFrontend))
		}
		load := admission.Load{
			ReplicaLag:   p.getReplicaLag(),
			NetworkDelay: p.shards.Node.ShardStatus(model.SystemShard).ConfirmationDelay,
			SaveDelay:    p.shards.Node.GetSaveDelay(),
		}
		reason := p.Admission.UpdateLimit(load, time.Now())
		switch reason {
		case lastReason:
		case "":
			slog.Info("the overload has ended; writes are no longer limited")
		default:
			slog.Warn("the cluster is overloaded; limiting writes", "reason", reason, "replica_lag", load.ReplicaLag)
		}
		lastReason = reason
	}
}

// getReplicaLag returns the lag of the slowest frontend or gateway that the cluster needs.
func (p *Pipeline) getReplicaLag() time.Duration {
	now := time.Now()
	return max(
		computePoolLag(p.hub.ListMembers(auth.RoleFrontend), now),
		computePoolLag(p.hub.ListMembers(auth.RoleGateway), now),
	)
}

// computePoolLag returns the highest lag outside the worst zone or, without zones, outside the worst third. It uses
// each member's lag at its last report, because refusing writes does not help a member that is silent.
func computePoolLag(members []link.Member, now time.Time) time.Duration {
	var lags []time.Duration
	lagByZone := map[string]time.Duration{}
	for _, listed := range members {
		if listed.IsResponsive() || listed.Info.GetIsReady() && now.Sub(listed.LastContact) < maxCountedSilence {
			lag := max(0, listed.Lag-now.Sub(listed.LastContact))
			lags = append(lags, lag)
			lagByZone[listed.Info.GetZone()] = max(lagByZone[listed.Info.GetZone()], lag)
		}
	}
	if len(lags) == 0 {
		return 0
	}
	ignoredCount := (len(lags) + 1) / 3
	if len(lagByZone) > 1 {
		lags = slices.Collect(maps.Values(lagByZone))
		ignoredCount = 1
	}
	slices.Sort(lags)
	return lags[len(lags)-1-ignoredCount]
}
