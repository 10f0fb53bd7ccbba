package access

// A token can end at any time during a call. A call that changes state is therefore authenticated again when its
// request has been read, and one that only reads when its response is ready. A command that is on its way to a log
// is failed by the state machine: the system shard has the token table, and each tenant shard gets a barrier.

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
)

// TokenCheckInterval is below tokenLease, so that a long call is canceled before the revocation of its token returns.
const TokenCheckInterval = tokenLease / 2

// WrapUnary implements connect.Interceptor.
func (a *Authenticator) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		procedure := request.Spec().Procedure
		isRead := request.Spec().IdempotencyLevel == connect.IdempotencyNoSideEffects
		isWrite := procedure == fathomv1connect.NetworkServiceWriteProcedure
		checkToken := a.refreshCaller
		if isRead || isWrite {
			checkToken = a.CheckKnownRevocations
		}
		if err := checkToken(ctx, procedure); err != nil {
			return nil, err
		}
		// A write must get its result, and a token may revoke itself.
		if isWrite || procedure == fathomv1connect.ClusterServiceRevokeTokenProcedure {
			return next(ctx, request)
		}
		hasTokenEnded := func() bool { return a.HasTokenEnded(ctx) }
		callContext, stopPolling := apicall.CancelOnCondition(ctx, TokenCheckInterval, hasTokenEnded)
		defer stopPolling()
		response, err := next(callContext, request)
		if isRead && ctx.Err() == nil {
			if err := a.authorizeResponse(ctx, procedure); err != nil {
				return nil, err
			}
		} else if err != nil && callContext.Err() != nil && hasTokenEnded() {
			return nil, apierror.NewIncomplete(errInvalidToken)
		}
		return response, err
	}
}

// authorizeResponse returns an error unless the token of the call may get what has been read so far.
func (a *Authenticator) authorizeResponse(ctx context.Context, procedure string) error {
	tokenID := GetCaller(ctx).GetId()
	policy := a.trust.GetPolicy()
	if tokenID == GetEmergencyToken(a.shards).GetId() && policy.GetVersion() >= a.minPolicyVersion &&
		!IsRevokedByPolicy(a.shards, policy, tokenID) {
		// Its revocation succeeds only once it is in this policy, so a diagnosis need not wait for a quorum twice.
		return nil
	}
	return a.refreshCaller(ctx, procedure)
}

// WrapStreamingClient implements connect.Interceptor.
func (a *Authenticator) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler implements connect.Interceptor. The write pipeline checks the token of each streamed write.
func (a *Authenticator) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if conn.Spec().StreamType != connect.StreamTypeServer {
			return next(ctx, conn)
		}
		hasSent := false
		return next(ctx, &authorizedStream{conn, func() error {
			if hasSent {
				// The content was captured before the first message, so an election need not end the stream.
				return checkLocalToken(ctx, a.shards)
			}
			hasSent = true
			return a.refreshCaller(ctx, conn.Spec().Procedure)
		}})
	}
}

// authorizedStream calls checkToken before it sends each message.
type authorizedStream struct {
	connect.StreamingHandlerConn
	checkToken func() error
}

func (s *authorizedStream) Send(message any) error {
	if err := s.checkToken(); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(message)
}

// EnforceRevocation returns nil once no call of revoked can have an effect. The revocation must be committed.
func EnforceRevocation(ctx context.Context, set *shards.Set, revoked *fathomv1.Token) error {
	barrier := &commandv1.HostBarrier{RegistryIndex: set.System.GetIndex(), TokenId: revoked.GetId()}
	// Each lease that began before the commit ends meanwhile. Other tokens' writes then have a later index than barrier.
	if err := notify.Sleep(ctx, tokenLease); err != nil || revoked.GetAccess() == token.AccessReadOnly {
		return err
	}
	query, err := set.Queries.NewHostBarrierQuery(barrier)
	if err != nil {
		return err
	}
	_, err = set.Queries.QueryShards(ctx, func(shardIndex int) *commandv1.ShardQuery {
		if revoked.GetTenantId() != 0 && model.ShardOfID(revoked.GetTenantId()) != shardIndex {
			return nil
		}
		return query
	})
	return err
}

// WaitForHostTokens returns nil once every controller refuses the tokens of a host that has been fenced or deleted.
func WaitForHostTokens(ctx context.Context, set *shards.Set, hostID uint64) error {
	var tokens []*fathomv1.Token
	set.System.Read(func(state machine.SystemState) { tokens = state.Tokens.List(0, token.MaxCount) })
	if !slices.ContainsFunc(tokens, func(listed *fathomv1.Token) bool { return listed.GetHostId() == hostID }) {
		return nil
	}
	return notify.Sleep(ctx, tokenLease)
}
