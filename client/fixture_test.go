package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/network/auth"
)

// answer is a fake controller's reaction to one attempt. The zero value saves the write.
type answer struct {
	outcome fathomv1.Outcome
	code    connect.Code
	// abortsCall ends the call without a result.
	abortsCall bool
}

var (
	savedAnswer       = answer{}
	abortedAnswer     = answer{abortsCall: true}
	unavailableAnswer = answer{outcome: fathomv1.Outcome_OUTCOME_NOT_SAVED, code: connect.CodeUnavailable}
	overloadedAnswer  = answer{outcome: fathomv1.Outcome_OUTCOME_NOT_SAVED, code: connect.CodeResourceExhausted}
	deniedAnswer      = answer{outcome: fathomv1.Outcome_OUTCOME_NOT_SAVED, code: connect.CodePermissionDenied}
	unknownAnswer     = answer{outcome: fathomv1.Outcome_OUTCOME_UNKNOWN, code: connect.CodeUnavailable}
	overQuotaAnswer   = answer{outcome: fathomv1.Outcome_OUTCOME_REFUSED, code: connect.CodeResourceExhausted}
)

// fakeCluster gives its answers in order, whichever controller is asked, and repeats the last.
type fakeCluster struct {
	fathomv1connect.UnimplementedNetworkServiceHandler
	client          *Client
	servers         []*httptest.Server
	answers         []answer
	connectionCount atomic.Int64
	// closesStreams announces the end of each stream with its first result.
	closesStreams       atomic.Bool
	finishedStreamCount atomic.Int64

	mutex      sync.Mutex
	requestIDs []string
}

func startFakeCluster(t *testing.T, answers ...answer) *fakeCluster {
	authority, err := auth.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(auth.RoleController, "controller", netip.MustParseAddr("127.0.0.1"))
	require.NoError(t, err)
	c := &fakeCluster{answers: answers}
	config := Config{
		CACertificate:   string(authority.EncodePEM()),
		Token:           "token",
		Timeout:         MaxTimeout,
		FailoverTimeout: time.Minute,
	}
	handler := http.NewServeMux()
	handler.Handle(fathomv1connect.NewNetworkServiceHandler(c))
	for range 2 {
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2 = true
		server.TLS = credentials.NewAPIServerConfig()
		server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			c.connectionCount.Add(1)
			return ctx
		}
		server.StartTLS()
		t.Cleanup(server.Close)
		c.servers = append(c.servers, server)
		config.Endpoints = append(config.Endpoints, server.Listener.Addr().String())
	}
	c.client, err = New(config)
	require.NoError(t, err)
	t.Cleanup(c.client.Close)
	return c
}

func (c *fakeCluster) listRequestIDs() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requestIDs
}

func (c *fakeCluster) answerAttempt(request *fathomv1.WriteRequest) (*fathomv1.WriteResponse, *fathomv1.WriteError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := c.answers[min(len(c.requestIDs), len(c.answers)-1)]
	c.requestIDs = append(c.requestIDs, request.RequestId)
	switch next {
	case abortedAnswer:
		panic(http.ErrAbortHandler)
	case savedAnswer:
		return &fathomv1.WriteResponse{Version: request.GetExpectedVersion() + 1}, nil
	}
	return nil, &fathomv1.WriteError{Outcome: next.outcome, Code: uint32(next.code)}
}

func (c *fakeCluster) Write(_ context.Context, request *fathomv1.WriteRequest) (*fathomv1.WriteResponse, error) {
	response, failure := c.answerAttempt(request)
	if failure == nil {
		return response, nil
	}
	detail, err := connect.NewErrorDetail(failure)
	if err != nil {
		return nil, err
	}
	coded := connect.NewError(connect.Code(failure.Code), nil)
	coded.AddDetail(detail)
	return nil, coded
}

func (c *fakeCluster) StreamWrites(
	_ context.Context, stream *connect.BidiStream[fathomv1.StreamWritesRequest, fathomv1.StreamWritesResponse],
) error {
	defer c.finishedStreamCount.Add(1)
	for response := (&fathomv1.StreamWritesResponse{LeaderAddresses: make([]string, 2)}); ; {
		if err := stream.Send(response); err != nil {
			return err
		}
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		response = &fathomv1.StreamWritesResponse{Closing: c.closesStreams.Load()}
		for _, write := range request.Writes {
			result := &fathomv1.StreamedResult{Sequence: write.Sequence}
			result.Response, result.Error = c.answerAttempt(write.Request)
			// Results may be in any order.
			response.Results = append([]*fathomv1.StreamedResult{result}, response.Results...)
		}
	}
}
