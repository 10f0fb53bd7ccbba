package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

func TestStreamedWriteAboveTheByteLimitIsNotForwarded(t *testing.T) {
	const tenantID = 7
	var forwarder callForwarder
	ctx := access.WithCaller(t.Context(), access.Caller{Token: &fathomv1.Token{TenantId: tenantID}})
	require.NotNil(t, forwarder.streamedWrites.addWrite(access.GetCaller(ctx), maxForwardingBytes))
	var failure *fathomv1.WriteError
	forwarder.startWrite(ctx, 1, &fathomv1.WriteRequest{}, func(result *commandv1.Result) { failure = result.GetError() })
	require.Equal(t, connect.CodeResourceExhausted, connect.Code(failure.GetCode()))
	require.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED, failure.GetOutcome())
}

func TestForwardedWaitKeepsItsDeadline(t *testing.T) {
	for timeoutMs, expectedMs := range map[uint32]uint32{20_000: 15_000, 1000: 0, 600_001: 600_001} {
		reduced := reduceWaitTimeout(&fathomv1.WaitForVersionRequest{TimeoutMs: timeoutMs}, 5*time.Second)
		require.Equal(t, expectedMs, reduced.(*fathomv1.WaitForVersionRequest).TimeoutMs)
	}
}

func TestForwardedStreamedWritesAreNotLimitedAsCalls(t *testing.T) {
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	tokenKey := make(token.Key, 32)
	limiter := &callLimiter{authenticator: access.NewAuthenticator(set, tokenKey, nil, 0), metrics: newCallMetrics(prometheus.NewRegistry(), set)}
	require.True(t, limiter.callCounts.Acquire(0, maxOperatorCalls, maxOperatorCalls))
	handler := limiter.requireToken(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), connect.NewErrorWriter())
	for socket, expectedStatus := range map[net.Conn]int{&forwardingSocket{}: http.StatusOK, &tls.Conn{}: http.StatusTooManyRequests} {
		require.Eventually(t, func() bool {
			ctx := newConnectionContextFunc(nil)(t.Context(), socket)
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, fathomv1connect.NetworkServiceWriteProcedure, nil)
			request.Header.Set("Authorization", "Bearer "+tokenKey.Sign(token.InitialID))
			request.Header.Set(streamedWriteHeader, "1")
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, request)
			return response.Code == expectedStatus
		}, apitest.Timeout, time.Millisecond)
	}
	var queue forwardingQueue
	for range 10 * maxTenantCalls {
		require.NotNil(t, queue.addWrite(access.Caller{Token: &fathomv1.Token{TenantId: 7}}, minForwardingBytes))
	}
}
