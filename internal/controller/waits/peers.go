package waits

// A controller that starts while a frontend is stalled has no clearance of it, and so cannot skip it. Its peers can, and the
// answer of any controller is valid.

import (
	"context"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
)

// The peers are asked again after a failure or peerWaitTimeout. During restarts a call can fail, or reach a peer that has yet to
// notice that it lacks the clearance too.
const (
	peerWaitTimeout   = 2 * time.Second
	peerRetryInterval = 200 * time.Millisecond
)

// PeerWait runs a wait on another controller, and reports whether that has answered in_force.
type PeerWait func(context.Context, *fathomv1.WaitForVersionRequest) bool

type peerWaitKey struct{}

// WithPeerWait returns a context whose waits may use peerWait.
func WithPeerWait(ctx context.Context, peerWait PeerWait) context.Context {
	return context.WithValue(ctx, peerWaitKey{}, peerWait)
}

// LacksClearance reports whether a listed frontend has sent this controller no clearance.
func (v *Waiter) LacksClearance() bool {
	_, list := v.readServerList()
	return v.claims.Clearances.LacksFrontend(list)
}

// startPeerWait returns a channel that is closed once a peer has found target in force for its whole tenant. It returns nil if
// this controller needs no peer. The peer's wait ends with ctx.
func (v *Waiter) startPeerWait(ctx context.Context, target versionTarget) <-chan struct{} {
	peerWait, hasPeers := ctx.Value(peerWaitKey{}).(PeerWait)
	if !hasPeers || !v.LacksClearance() {
		return nil
	}
	passed := make(chan struct{})
	go func() {
		request := &fathomv1.WaitForVersionRequest{
			TenantId: target.tenantID, Version: target.version, TimeoutMs: uint32(peerWaitTimeout.Milliseconds()), WaitForUnreachableHosts: true,
		}
		for !peerWait(ctx, request) {
			if notify.Sleep(ctx, peerRetryInterval) != nil {
				return
			}
		}
		close(passed)
	}()
	return passed
}
