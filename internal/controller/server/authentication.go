package server

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

// Calls in progress on one controller, for all tokens of one tenant and for all operator tokens.
const (
	maxTenantCalls   = 256
	maxOperatorCalls = 16384
)

// tokenLease is how long after its last contact with a quorum a controller uses its token table without a read
// barrier, and how long RevokeToken waits after its commit. It must not depend on anything that a controller measures.
const tokenLease = 600 * time.Millisecond

var errInvalidToken = connect.NewError(
	connect.CodeUnauthenticated, errors.New("authorization: the bearer token is missing, invalid, expired or revoked"),
)

// authenticator checks the token of each call, and bounds the calls in progress.
type authenticator struct {
	shards    *Shards
	tokenKey  token.Key
	trust     *auth.Trust
	metrics   *metrics
	admission *admission.Controller
	// minPolicyVersion is that of the controller's credentials.
	minPolicyVersion uint64
	// callCounts, requestBytes and responseBytes hold what each account has in progress.
	callCounts, requestBytes, responseBytes admission.Counter
}

// requireToken authenticates and authorizes each call before its body is read. See revocation.go for the later checks.
func (a *authenticator) requireToken(next http.Handler, errorWriter *connect.ErrorWriter) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		callCount := 1
		if isForwardedStreamedWrite(request) {
			callCount = 0
		}
		caller, err := a.admitCall(request, callCount)
		if err != nil {
			a.metrics.rejectedCalls.WithLabelValues(connect.CodeOf(err).String()).Inc()
			_ = errorWriter.Write(writer, request, convertWriteError(newNotSavedError(err)))
			return
		}
		releaseCall := sync.OnceFunc(func() { a.callCounts.Release(caller.getAccountID(), callCount) })
		defer releaseCall()
		body := &chargedBody{
			ReadCloser:    request.Body,
			authenticator: a,
			caller:        caller,
			isStream:      request.URL.Path == fathomv1connect.NetworkServiceStreamWritesProcedure,
		}
		defer body.finishMessage()
		ctx := context.WithValue(request.Context(), callerKey{}, caller)
		if body.isStream {
			// The stream of a token that has ended stays open, so that each write gets an outcome. It no longer counts.
			valid, stopPolling := cancelOnCondition(ctx, tokenCheckInterval, func() bool { return a.shards.checkLocalToken(ctx) != nil })
			defer stopPolling()
			context.AfterFunc(valid, releaseCall)
		}
		request = request.WithContext(context.WithValue(ctx, chargedBodyKey{}, body))
		request.Body = body
		next.ServeHTTP(chargedWriter{writer, writer.(http.Flusher), &a.responseBytes, caller.getAccountID()}, request)
	})
}

// admitCall acquires callCount of callCounts unless it returns an error.
func (a *authenticator) admitCall(request *http.Request, callCount int) (caller, error) {
	procedure := request.URL.Path
	authenticated, err := a.authenticate(request.Context(), procedure, request.Header.Get("Authorization"))
	if err != nil {
		return caller{}, err
	}
	if err := authenticated.authorizeCall(procedure); err != nil {
		return caller{}, err
	}
	if err := a.checkResponseBudget(authenticated, procedure); err != nil {
		return caller{}, err
	}
	if limit := authenticated.getCallLimit(); !a.callCounts.Acquire(authenticated.getAccountID(), callCount, limit) {
		return caller{}, newError(connect.CodeResourceExhausted, "the limit of %d concurrent calls is reached; retry later", limit)
	}
	return authenticated, nil
}

func (c caller) getCallLimit() int {
	if c.isOperator() {
		return maxOperatorCalls
	}
	return maxTenantCalls
}

func hasService(procedure, service string) bool { return strings.HasPrefix(procedure, "/"+service+"/") }

func (a *authenticator) authenticate(ctx context.Context, procedure, authorization string) (caller, error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	tokenID, ok := a.tokenKey.Verify(strings.TrimSpace(secret))
	if !ok || !strings.EqualFold(scheme, "Bearer") {
		return caller{}, errInvalidToken
	}
	if found, _, err := a.shards.findCaller(tokenID); err == nil && a.shards.checkQuorumContact(model.SystemShard) == nil {
		// refreshCaller follows, so a controller that is too distant for a lease needs only one read barrier.
		return found, nil
	}
	if err := a.prepareTokens(ctx, procedure, tokenID); err != nil {
		return caller{}, err
	}
	if a.shards.findToken(tokenID) == nil {
		// The token may be newer than this replica.
		if err := a.shards.waitForShard(ctx, model.SystemShard); err != nil {
			return caller{}, err
		}
	}
	found, _, err := a.shards.findCaller(tokenID)
	return found, err
}

// refreshCaller returns an error unless the token of the call is still valid.
func (a *authenticator) refreshCaller(ctx context.Context, procedure string) error {
	if err := a.prepareTokens(ctx, procedure, getCaller(ctx).GetId()); err != nil {
		return err
	}
	return a.shards.checkLocalToken(ctx)
}

// checkKnownRevocations is refreshCaller, but never waits if the local table, of any age, accepts the token.
func (a *authenticator) checkKnownRevocations(ctx context.Context, procedure string) error {
	if a.shards.checkLocalToken(ctx) == nil {
		return nil
	}
	return a.refreshCaller(ctx, procedure)
}

// hasTokenLease reports whether the local token table has every revocation that has been acknowledged.
func (s *Shards) hasTokenLease() bool { return s.getStaleness(model.SystemShard) < tokenLease }

// checkLocalToken is refreshCaller with a token table of any age.
func (s *Shards) checkLocalToken(ctx context.Context) error {
	_, _, err := s.findCaller(getCaller(ctx).GetId())
	return err
}

// findCaller returns the token with tokenID if it is valid at systemIndex, the local position of the system shard.
func (s *Shards) findCaller(tokenID uint64) (found caller, systemIndex uint64, err error) {
	s.system.Read(func(state machine.SystemState) {
		found.Token = state.Tokens.Find(tokenID)
		systemIndex = state.Position.Index
	})
	if !token.IsValid(found.Token, time.Now()) || found.GetHostId() != 0 && s.isHostRetired(found.GetHostId()) {
		return caller{}, 0, errInvalidToken
	}
	return found, systemIndex, nil
}

// prepareTokens returns nil once the local token table has every revocation that was acknowledged before the call.
// The exception is a diagnosis or confirmation with the emergency token, on a controller that reaches no quorum.
func (a *authenticator) prepareTokens(ctx context.Context, procedure string, tokenID uint64) error {
	s := a.shards
	if s.hasTokenLease() {
		return s.checkServing(model.SystemShard)
	}
	var err error
	switch {
	case a.trust.GetPolicy().GetVersion() < a.minPolicyVersion:
		// No revocation of the emergency token from before this controller was added has waited for it.
		return s.waitForShard(ctx, model.SystemShard)
	case procedure == fathomv1connect.DiagnosticServiceGetStatusProcedure,
		procedure == fathomv1connect.ClusterServiceConfirmControllersProcedure:
		err = s.checkTokensLoaded()
	case hasService(procedure, fathomv1connect.DiagnosticServiceName),
		procedure == fathomv1connect.HostServiceGetHostProcedure,
		procedure == fathomv1connect.ClusterServiceListTenantUsageProcedure,
		procedure == fathomv1connect.ClusterServiceListHopLatenciesProcedure:
		err = s.checkServing(model.SystemShard)
	default:
		return s.waitForShard(ctx, model.SystemShard)
	}
	if err != nil {
		return err
	}
	return a.prepareDiagnosis(ctx, tokenID)
}

// checkTokensLoaded returns an error until the local token table has every revocation that this controller has stored.
// It also refuses a removed controller, whose view of the cluster no longer changes.
func (s *Shards) checkTokensLoaded() error {
	status := s.node.ShardStatus(model.SystemShard)
	if s.node.IsMember() && s.hasPacketKey() && status.Applied.Index >= status.CommitIndex {
		return nil
	}
	return s.checkServing(model.SystemShard)
}
