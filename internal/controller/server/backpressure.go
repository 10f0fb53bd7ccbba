package server

import (
	"context"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

const lagCheckInterval = 50 * time.Millisecond

// watchReplicaLag keeps admission's view of the frontends and gateways current until ctx ends.
func (p *writePipeline) watchReplicaLag(ctx context.Context) {
	for notify.Sleep(ctx, lagCheckInterval) == nil {
		p.admission.SetReplicaLag(p.getReplicaLag())
	}
}

// getReplicaLag returns the lag that most frontends, or most gateways, have reached.
func (p *writePipeline) getReplicaLag() time.Duration {
	now := time.Now()
	return max(
		computeMajorityLag(p.members.hub.ListMembers(auth.RoleFrontend), now),
		computeMajorityLag(p.members.hub.ListMembers(auth.RoleGateway), now),
	)
}

// computeMajorityLag uses each responsive member's lag at its last report, because
// refusing writes does not help a member that is silent.
func computeMajorityLag(members []link.Member, now time.Time) time.Duration {
	var lags []time.Duration
	for _, listed := range members {
		if listed.IsResponsive() {
			lags = append(lags, max(0, listed.Lag-now.Sub(listed.LastContact)))
		}
	}
	if len(lags) == 0 {
		return 0
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}
