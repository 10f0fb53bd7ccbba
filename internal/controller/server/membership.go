package server

import (
	"context"
	"net/netip"
	"strings"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/input"
)

// AddController implements ClusterService.
func (s *clusterService) AddController(
	ctx context.Context, request *fathomv1.AddControllerRequest,
) (*fathomv1.AddControllerResponse, error) {
	name, err := input.NormalizeName("name", request.GetName())
	if err != nil {
		return nil, err
	}
	address, err := netip.ParseAddrPort(strings.TrimSpace(request.GetPeerAddress()))
	if err != nil {
		return nil, newError(connect.CodeInvalidArgument, "peer_address %.100q: expected IP:PORT",
			request.GetPeerAddress())
	}
	if err := s.shards.node.AddMember(ctx, raftnode.Member{Name: name, PeerAddress: address.String()}); err != nil {
		return nil, convertWriteError(newProposalError(err))
	}
	logAuditEvent(ctx, request, "target", name)
	return &fathomv1.AddControllerResponse{}, nil
}

// RemoveController implements ClusterService.
func (s *clusterService) RemoveController(
	ctx context.Context, request *fathomv1.RemoveControllerRequest,
) (*fathomv1.RemoveControllerResponse, error) {
	name, err := input.NormalizeName("name", request.GetName())
	if err != nil {
		return nil, err
	}
	if err := s.shards.node.RemoveMember(ctx, name); err != nil {
		return nil, convertWriteError(newProposalError(err))
	}
	logAuditEvent(ctx, request, "target", name)
	return &fathomv1.RemoveControllerResponse{}, nil
}
