package writes

import (
	"context"
	"maps"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

const (
	lagCheckInterval = 50 * time.Millisecond
	// electionBacklogDuration is the time after an election in which the writes that it delayed are saved.
	electionBacklogDuration = 2 * time.Second
	// For failoverDuration after a quarter of the frontends have become unresponsive, the others may lag by a further
	// maxFailoverLag. That is granted once per minFailoverInterval, because overloaded frontends are unresponsive at times too.
	failoverDuration    = 8 * time.Second
	maxFailoverLag      = 4 * time.Second
	minFailoverInterval = 30 * time.Second
)

// electionWatcher notices elections by the shards' terms.
type electionWatcher struct {
	termSum      uint64
	electionTime time.Time
}

// getElectionDelay returns the latency that a recent election explains. A new leader has measured no throughput yet, so
// a limit for that latency would refuse most of the backlog.
func (w *electionWatcher) getElectionDelay(termSum uint64, now time.Time) time.Duration {
	if termSum != w.termSum {
		w.termSum, w.electionTime = termSum, now
	}
	if now.Sub(w.electionTime) < electionBacklogDuration {
		return shards.MaxStaleness
	}
	return 0
}

// outageWatcher notices when many frontends fail together.
type outageWatcher struct {
	isOutage  bool
	startTime time.Time
}

// getFailoverLag returns the replica lag that a recent outage explains. Refused writes would not shorten the hosts' moves.
func (w *outageWatcher) getFailoverLag(frontends []link.Member, now time.Time) time.Duration {
	silentCount := 0
	for _, frontend := range frontends {
		if frontend.State == feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE {
			silentCount++
		}
	}
	wasOutage := w.isOutage
	w.isOutage = silentCount > 0 && 4*silentCount >= len(frontends)
	if w.isOutage && !wasOutage && now.Sub(w.startTime) >= minFailoverInterval {
		w.startTime = now
	}
	if w.isOutage && now.Sub(w.startTime) < failoverDuration {
		return maxFailoverLag
	}
	return 0
}

func (p *Pipeline) sumTerms() (sum uint64) {
	for shardIndex := range p.shards.Tenants {
		sum += p.shards.Node.ShardStatus(shardIndex).Term
	}
	return sum
}

// watchLoad updates the limits on writes until ctx ends.
func (p *Pipeline) watchLoad(ctx context.Context) {
	var elections electionWatcher
	var outages outageWatcher
	for notify.Sleep(ctx, lagCheckInterval) == nil {
		// A gateway's replica has the same rule indexes as a frontend's.
		if !p.replicaSize.recordSizes(p.hub.ListMembers(auth.RoleGateway)) && p.replicaSize.describeShortage() == "" {
			p.replicaSize.recordSizes(p.hub.ListMembers(auth.RoleFrontend))
		}
		p.Admission.UpdateLimit(admission.Load{
			ReplicaLag:    p.getReplicaLag(),
			NetworkDelay:  p.shards.Node.ShardStatus(model.SystemShard).ConfirmationDelay,
			SaveDelay:     p.shards.Node.GetSaveDelay(),
			ElectionDelay: elections.getElectionDelay(p.sumTerms(), time.Now()),
			FailoverLag:   outages.getFailoverLag(p.hub.ListMembers(auth.RoleFrontend), time.Now()),
		}, time.Now())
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
// each responsive member's lag at its last report, because refusing writes does not help a member that is silent.
func computePoolLag(members []link.Member, now time.Time) time.Duration {
	var lags []time.Duration
	lagByZone := map[string]time.Duration{}
	for _, listed := range members {
		if listed.IsResponsive() {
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
