package core

// A frontend that reaches neither a quorum nor a registrar frees itself of its earlier clearances as a new process would: by a
// gateway's peer barrier. No wait skips a gateway, so its positions cover every wait that has counted it. It then withdraws its
// confirmation until the server list has recorded the barrier, its restart or its removal, and each of those entries voids the
// earlier clearances. spec/registrars.pml models this.

import (
	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
)

// GatewayBarrier identifies the state in which a frontend has asked a gateway for a peer barrier.
type GatewayBarrier struct {
	dropSequence uint64
	// A wait of release 5 may skip the gateway after a later suspension, but only for hosts that have acknowledged that. The
	// frontend serves none of those before it has the suspension too.
	suspensionIndex uint64
}

func (r *registrarSet) describeDrop() GatewayBarrier {
	return GatewayBarrier{r.dropSequence, r.frontend.state.Registry.Servers().SuspensionIndex}
}

// hasGatewayBarrier reports whether the replica covers every wait that skips this frontend, although its drop is unconfirmed.
func (r *registrarSet) hasGatewayBarrier() bool {
	return r.dropSequence != 0 && r.gatewayBarrier == r.describeDrop()
}

// StartGatewayBarrier returns nil unless the frontend needs a peer barrier of a gateway. The caller sets the request's address,
// sends it, and calls CompleteGatewayBarrier once the replica has reached the answer's positions.
func (f *Frontend) StartGatewayBarrier() (GatewayBarrier, *feedv1.PeerBarrierRequest) {
	r := &f.registrars
	mayReset := f.config.GetShardStaleness(model.SystemShard) < outageStaleness && f.now-r.droppedAt < resetTimeout
	if r.dropSequence == 0 || !r.areSilent() || r.hasGatewayBarrier() || mayReset {
		return GatewayBarrier{}, nil
	}
	// A gateway that was removed before a clearance of this frontend either lacks that removal or knows it, and refuses.
	list := f.state.Registry.Servers()
	return r.describeDrop(), &feedv1.PeerBarrierRequest{
		Epoch: f.state.Positions.Epoch, RemovalIndex: list.RemovalIndex, RemovalCount: list.ConfirmedRemovalCount,
	}
}

// CompleteGatewayBarrier lets the frontend offload flows and answer peer barriers, unless barrier is that of an earlier state.
func (f *Frontend) CompleteGatewayBarrier(barrier GatewayBarrier) {
	f.registrars.gatewayBarrier = barrier
	f.releaseRegisteredRules()
}
