package server

import (
	"context"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
)

// Calls in progress on one controller, for all tokens of one tenant and for all operator tokens.
const (
	maxTenantCalls   = 256
	maxOperatorCalls = 16384
)

// callLimiter admits the calls that have a valid token, and bounds those in progress.
type callLimiter struct {
	authenticator *access.Authenticator
	metrics       *callMetrics
	admission     *admission.Controller
	// callCounts, requestBytes and responseBytes hold what each account has in progress.
	callCounts, requestBytes, responseBytes admission.Counter
}

// requireToken authenticates and authorizes each call before its body is read. The authenticator makes the later checks.
func (l *callLimiter) requireToken(next http.Handler, errorWriter *connect.ErrorWriter) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		callCount := 1
		if isForwardedStreamedWrite(request) {
			callCount = 0
		}
		caller, err := l.admitCall(request, callCount)
		if err != nil {
			l.metrics.rejectedCalls.WithLabelValues(connect.CodeOf(err).String()).Inc()
			_ = errorWriter.Write(writer, request, apierror.ConvertWriteError(apierror.NewNotSaved(err)))
			return
		}
		releaseCall := sync.OnceFunc(func() { l.callCounts.Release(caller.GetAccountID(), callCount) })
		defer releaseCall()
		body := &chargedBody{
			ReadCloser: request.Body,
			limiter:    l,
			caller:     caller,
			isStream:   request.URL.Path == fathomv1connect.NetworkServiceStreamWritesProcedure,
		}
		defer body.finishMessage()
		ctx := access.WithCaller(request.Context(), caller)
		if body.isStream {
			// The stream of a token that has ended stays open, so that each write gets an outcome. It no longer counts.
			hasTokenEnded := func() bool { return l.authenticator.HasTokenEnded(ctx) }
			valid, stopPolling := apicall.CancelOnCondition(ctx, access.TokenCheckInterval, hasTokenEnded)
			defer stopPolling()
			context.AfterFunc(valid, releaseCall)
		}
		request = request.WithContext(context.WithValue(ctx, chargedBodyKey{}, body))
		request.Body = body
		next.ServeHTTP(chargedWriter{writer, writer.(http.Flusher), &l.responseBytes, caller.GetAccountID()}, request)
	})
}

// admitCall acquires callCount of callCounts unless it returns an error.
func (l *callLimiter) admitCall(request *http.Request, callCount int) (access.Caller, error) {
	procedure := request.URL.Path
	authenticated, err := l.authenticator.Authenticate(request.Context(), procedure, request.Header.Get("Authorization"))
	if err != nil {
		return access.Caller{}, err
	}
	if err := authenticated.AuthorizeCall(procedure); err != nil {
		return access.Caller{}, err
	}
	if err := l.checkResponseBudget(authenticated, procedure); err != nil {
		return access.Caller{}, err
	}
	if limit := getCallLimit(authenticated); !l.callCounts.Acquire(authenticated.GetAccountID(), callCount, limit) {
		return access.Caller{}, apierror.New(connect.CodeResourceExhausted, "the limit of %d concurrent calls is reached; retry later", limit)
	}
	return authenticated, nil
}

func getCallLimit(caller access.Caller) int {
	if caller.IsOperator() {
		return maxOperatorCalls
	}
	return maxTenantCalls
}
