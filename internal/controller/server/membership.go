package server

import (
	"context"
	"net/netip"
	"strings"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/input"
)

// confirmationTimeout bounds the wait of ConfirmControllers for shard 0 to start, so that the caller learns why it did not.
const confirmationTimeout = 2 * time.Second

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

// ConfirmControllers implements ClusterService.
func (s *clusterService) ConfirmControllers(
	ctx context.Context, request *fathomv1.ConfirmControllersRequest,
) (*fathomv1.ConfirmControllersResponse, error) {
	var names []string
	for _, value := range request.GetNames() {
		name, err := input.NormalizeName("names", value)
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	confirmContext, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if err := s.shards.node.ConfirmMembership(confirmContext, names); err != nil {
		return nil, convertWriteError(newProposalError(err))
	}
	logAuditEvent(ctx, request, "target", strings.Join(names, ","))
	return &fathomv1.ConfirmControllersResponse{}, nil
}
