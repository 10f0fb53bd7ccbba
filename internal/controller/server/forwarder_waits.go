package server

import (
	"context"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/waits"
	"fathom.example/fathom/internal/model"
)

// peerWaitHeader marks the call of a waits.PeerWait, which asks no further peer.
const peerWaitHeader = "Fathom-Peer-Wait"

type peerWaitKey struct{}

// prepareWait lets a wait ask the other replicas. It refuses a peer's wait that this controller cannot help, so that the peer asks the next.
func (f *callForwarder) prepareWait(ctx context.Context, request connect.AnyRequest) (context.Context, error) {
	switch {
	case request.Header().Get(peerWaitHeader) == "":
		return waits.WithPeerWait(ctx, f.waitOnPeer), nil
	case f.waiter.LacksClearance():
		return nil, apierror.New(connect.CodeUnavailable, "%s lacks the clearance of a frontend", f.shards.ControllerName)
	}
	return ctx, nil
}

func (f *callForwarder) waitOnPeer(ctx context.Context, request *fathomv1.WaitForVersionRequest) bool {
	spec := connect.Spec{Procedure: fathomv1connect.NetworkServiceWaitForVersionProcedure, IdempotencyLevel: connect.IdempotencyNoSideEffects}
	ctx = context.WithValue(ctx, peerWaitKey{}, true)
	encoded, failure := f.forwardToReplicas(ctx, model.ShardOfID(request.TenantId), spec, func() []byte { return apicall.MustMarshal(request) })
	var response fathomv1.WaitForVersionResponse
	return failure == nil && response.UnmarshalVT(encoded) == nil && response.InForce
}
