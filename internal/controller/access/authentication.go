// Package access decides who makes an API call, and what that caller may do and see.
//
// The token table is in the system shard, whose local replica can lag. A controller trusts it for a lease after its last
// contact with a quorum, and a revocation returns only after that lease, so no controller accepts a token whose
// revocation has been acknowledged.
package access

import (
	"context"
	"errors"
	"strings"
	"time"

	"connectrpc.com/connect"

	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

// tokenLease is how long after its last contact with a quorum a controller uses its token table without a read
// barrier, and how long RevokeToken waits after its commit. It must not depend on anything that a controller measures.
const tokenLease = 600 * time.Millisecond

var errInvalidToken = connect.NewError(
	connect.CodeUnauthenticated, errors.New("authorization: the bearer token is missing, invalid, expired or revoked"),
)

// Authenticator checks the token of each call, at its start and again before it has an effect or a response.
type Authenticator struct {
	shards   *shards.Set
	tokenKey token.Key
	trust    *auth.Trust
	// minPolicyVersion is that of the controller's credentials.
	minPolicyVersion uint64
}

// NewAuthenticator returns an authenticator of the tokens that tokenKey signs. trust must have the controller's newest
// certificate policy, and minPolicyVersion is that of its credentials.
func NewAuthenticator(set *shards.Set, tokenKey token.Key, trust *auth.Trust, minPolicyVersion uint64) *Authenticator {
	return &Authenticator{shards: set, tokenKey: tokenKey, trust: trust, minPolicyVersion: minPolicyVersion}
}

func hasService(procedure, service string) bool { return strings.HasPrefix(procedure, "/"+service+"/") }

// Authenticate returns the caller whose bearer token is in authorization, the HTTP header of a call of procedure.
func (a *Authenticator) Authenticate(ctx context.Context, procedure, authorization string) (Caller, error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	tokenID, ok := a.tokenKey.Verify(strings.TrimSpace(secret))
	if !ok || !strings.EqualFold(scheme, "Bearer") {
		return Caller{}, errInvalidToken
	}
	if found, _, err := FindCaller(a.shards, tokenID); err == nil && a.shards.CheckQuorumContact(model.SystemShard) == nil {
		// refreshCaller follows, so a controller that is too distant for a lease needs only one read barrier.
		return found, nil
	}
	if err := a.prepareTokens(ctx, procedure, tokenID); err != nil {
		return Caller{}, err
	}
	if a.shards.System.FindToken(tokenID) == nil {
		// The token may be newer than this replica.
		if err := a.shards.WaitForShard(ctx, model.SystemShard); err != nil {
			return Caller{}, err
		}
	}
	found, _, err := FindCaller(a.shards, tokenID)
	return found, err
}

// refreshCaller returns an error unless the token of the call is still valid.
func (a *Authenticator) refreshCaller(ctx context.Context, procedure string) error {
	if err := a.prepareTokens(ctx, procedure, GetCaller(ctx).GetId()); err != nil {
		return err
	}
	return checkLocalToken(ctx, a.shards)
}

// CheckKnownRevocations is refreshCaller, but never waits if the local table, of any age, accepts the token.
func (a *Authenticator) CheckKnownRevocations(ctx context.Context, procedure string) error {
	if checkLocalToken(ctx, a.shards) == nil {
		return nil
	}
	return a.refreshCaller(ctx, procedure)
}

// HasTokenEnded reports whether the local token table, of any age, refuses the token of the call.
func (a *Authenticator) HasTokenEnded(ctx context.Context) bool {
	return checkLocalToken(ctx, a.shards) != nil
}

// HasTokenLease reports whether the local token table has every revocation that has been acknowledged.
func HasTokenLease(set *shards.Set) bool { return set.GetStaleness(model.SystemShard) < tokenLease }

// checkLocalToken is refreshCaller with a token table of any age.
func checkLocalToken(ctx context.Context, set *shards.Set) error {
	_, _, err := FindCaller(set, GetCaller(ctx).GetId())
	return err
}

// FindCaller returns the token with tokenID if it is valid at systemIndex, the local position of the system shard.
func FindCaller(set *shards.Set, tokenID uint64) (found Caller, systemIndex uint64, err error) {
	set.System.Read(func(state machine.SystemState) {
		found.Token = state.Tokens.Find(tokenID)
		systemIndex = state.Position.Index
	})
	if !token.IsValid(found.Token, time.Now()) || found.GetHostId() != 0 && set.System.IsHostRetired(found.GetHostId()) {
		return Caller{}, 0, errInvalidToken
	}
	return found, systemIndex, nil
}

// prepareTokens returns nil once the local token table has every revocation that was acknowledged before the call.
// The exception is a diagnosis or confirmation with the emergency token, on a controller that reaches no quorum.
func (a *Authenticator) prepareTokens(ctx context.Context, procedure string, tokenID uint64) error {
	s := a.shards
	if HasTokenLease(s) {
		return s.CheckServing(model.SystemShard)
	}
	var err error
	switch {
	case a.trust.GetPolicy().GetVersion() < a.minPolicyVersion:
		// No revocation of the emergency token from before this controller was added has waited for it.
		return s.WaitForShard(ctx, model.SystemShard)
	case procedure == fathomv1connect.DiagnosticServiceGetStatusProcedure,
		procedure == fathomv1connect.ClusterServiceConfirmControllersProcedure:
		err = checkTokensLoaded(s)
	case hasService(procedure, fathomv1connect.DiagnosticServiceName),
		procedure == fathomv1connect.HostServiceGetHostProcedure,
		procedure == fathomv1connect.ClusterServiceListTenantUsageProcedure,
		procedure == fathomv1connect.ClusterServiceListHopLatenciesProcedure:
		err = s.CheckServing(model.SystemShard)
	default:
		return s.WaitForShard(ctx, model.SystemShard)
	}
	if err != nil {
		return err
	}
	return a.prepareDiagnosis(ctx, tokenID)
}

// checkTokensLoaded returns an error until the local token table has every revocation that this controller has stored.
// It also refuses a removed controller, whose view of the cluster no longer changes. A stopped replica is like one that was
// cut off at that entry: no later revocation of the emergency token has succeeded without this controller's policy.
func checkTokensLoaded(set *shards.Set) error {
	status := set.Node.ShardStatus(model.SystemShard)
	if set.Node.IsMember() && set.System.HasPacketKey() && (status.Applied.Index >= status.CommitIndex || status.IsStopped) {
		return nil
	}
	return set.CheckServing(model.SystemShard)
}
