package admin

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

// confirmationTimeout bounds the wait of ConfirmControllers for shard 0 to start, so that the caller learns why it did not.
const confirmationTimeout = 2 * time.Second

// changeMembership calls change after the audit line of request, and adds a line with the outcome if change fails.
// Its error has that outcome.
func changeMembership(ctx context.Context, request proto.Message, target string, change func(context.Context) error) error {
	if err := access.RecordAction(ctx, request, "target", target); err != nil {
		return apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	err := change(ctx)
	if err == nil {
		return nil
	}
	failure, outcome := apierror.NewProposalError(err), "unknown"
	if failure.GetOutcome() == fathomv1.Outcome_OUTCOME_NOT_SAVED {
		outcome = "not_saved"
	}
	access.LogAuditEvent(ctx, request, "target", target, "outcome", outcome)
	return apierror.ConvertWriteError(failure)
}

// refuseDelayedAttempt fails a request that may have been sent before the controller with this name was last added or
// removed, and would undo that. A client that still waits repeats it on a new connection.
func (s *Cluster) refuseDelayedAttempt(ctx context.Context, name string) error {
	if err := s.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	if s.shards.Node.GetChangeTime(name).Before(apicall.GetConnection(ctx).AcceptTime) {
		return nil
	}
	err := apierror.ConvertWriteError(apierror.NewNotSaved(apierror.New(connect.CodeUnavailable,
		"name %q: the controller was added or removed after this connection was opened; retry on a new one", name)))
	if failure, found := errors.AsType[*connect.Error](err); found {
		failure.Meta().Set("Connection", "close")
	}
	return err
}

// AddController implements ClusterService.
func (s *Cluster) AddController(
	ctx context.Context, request *fathomv1.AddControllerRequest,
) (*fathomv1.AddControllerResponse, error) {
	name, err := input.NormalizeName("name", request.GetName())
	if err != nil {
		return nil, err
	}
	address, err := netip.ParseAddrPort(strings.TrimSpace(request.GetPeerAddress()))
	if err != nil {
		return nil, apierror.New(connect.CodeInvalidArgument, "peer_address %.100q: expected IP:PORT",
			request.GetPeerAddress())
	}
	if err := s.refuseDelayedAttempt(ctx, name); err != nil {
		return nil, err
	}
	return &fathomv1.AddControllerResponse{}, changeMembership(ctx, request, name, func(ctx context.Context) error {
		return s.addMember(ctx, raftnode.Member{Name: name, PeerAddress: address.String()})
	})
}

func (s *Cluster) addMember(ctx context.Context, member raftnode.Member) error {
	return s.shards.RunWithQuorum(ctx, model.SystemShard, func(ctx context.Context) error { return s.shards.Node.AddMember(ctx, member) })
}

// RemoveController implements ClusterService.
func (s *Cluster) RemoveController(
	ctx context.Context, request *fathomv1.RemoveControllerRequest,
) (*fathomv1.RemoveControllerResponse, error) {
	name, err := input.NormalizeName("name", request.GetName())
	if err != nil {
		return nil, err
	}
	if err := s.refuseDelayedAttempt(ctx, name); err != nil {
		return nil, err
	}
	return &fathomv1.RemoveControllerResponse{}, changeMembership(ctx, request, name, func(ctx context.Context) error {
		return s.removeMember(ctx, name)
	})
}

// removeMember also succeeds for a controller that has been removed before.
func (s *Cluster) removeMember(ctx context.Context, name string) error {
	err := s.shards.RunWithQuorum(ctx, model.SystemShard, func(ctx context.Context) error { return s.shards.Node.RemoveMember(ctx, name) })
	if errors.Is(err, raftnode.ErrOutcomeUnknown) && name == s.shards.ControllerName && s.waitForOwnRemoval(ctx) {
		return nil
	}
	if !errors.Is(err, raftnode.ErrInvalidArgument) || !s.wasControllerRemoved(name) {
		return err
	}
	// A recovery may have dropped a later member of this name, whose certificate is still valid.
	identity := auth.Identity{Role: auth.RoleController, Name: name}
	return s.issuer.RevokeIdentity(ctx, identity.String(), func(*certificatev1.Policy) bool { return s.wasControllerRemoved(name) })
}

// waitForOwnRemoval reports whether this controller has left the cluster, after it has waited for a removal in progress.
// The others stop replicating to a removed controller, so that loses its quorum before it learns of the removal.
func (s *Cluster) waitForOwnRemoval(ctx context.Context) bool {
	isLeaving := func(member raftnode.MemberStatus) bool {
		return member.Name == s.shards.ControllerName && member.IsLeaving
	}
	for slices.ContainsFunc(s.shards.Node.Status().Members, isLeaving) {
		if notify.Sleep(ctx, shards.QuorumCheckInterval) != nil {
			return false
		}
	}
	return !s.shards.Node.IsMember()
}

// wasControllerRemoved reports whether name is that of a former member. A removal revokes the member's certificate, which
// outlasts this process.
func (s *Cluster) wasControllerRemoved(name string) bool {
	isMember := slices.ContainsFunc(s.shards.Node.Members(), func(member raftnode.Member) bool { return member.Name == name })
	revocations := s.shards.System.GetCertificatePolicy().GetRevocations()
	isRevoked := slices.ContainsFunc(revocations, func(revocation *certificatev1.Revocation) bool {
		return revocation.Identity == auth.Identity{Role: auth.RoleController, Name: name}.String()
	})
	return !isMember && (isRevoked || !s.shards.Node.GetChangeTime(name).IsZero())
}

// ConfirmControllers implements ClusterService.
func (s *Cluster) ConfirmControllers(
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
	confirm := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
		defer cancel()
		return s.shards.Node.ConfirmMembership(ctx, names)
	}
	return &fathomv1.ConfirmControllersResponse{}, changeMembership(ctx, request, strings.Join(names, ","), confirm)
}
