// Package client is the Go client of the Fathom API. It sends writes to shard
// leaders, retries safely, and fails over between controllers.
//
//	fathom, err := client.Open("")
//	...
//	response, err := fathom.Write(ctx, &fathomv1.WriteRequest{Tenant: "acme", Operations: operations})
//	if errors.Is(err, client.ErrOutcomeUnknown) {
//		// The write may take effect. Repeat it with the request ID in the *client.WriteError.
//	}
package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/network/apicodec"
	"fathom.example/fathom/internal/network/auth"
)

// maxResponseSize bounds the memory that a faulty controller or proxy can make a call allocate. The largest pages are those of
// 5,000 tokens with 64 tenants each, at about 27 MB, and of 5,000 firewall rules, at about 30 MB. A test lowers it.
var maxResponseSize = 128 << 20

// Client has a method for every call of the API. It is safe for concurrent use.
//
// A call that changes state fails with a *WriteError; if its request_id is
// empty, a random one is used. A read fails with a *connect.Error.
type Client struct {
	fathomv1connect.NetworkServiceClient
	fathomv1connect.HostServiceClient
	fathomv1connect.ClusterServiceClient
	fathomv1connect.DiagnosticServiceClient

	config    Config
	timeout   time.Duration
	transport *transport
	router    *writeRouter
	throttle  *retryThrottle
}

// Open returns a client for the configuration file at path, or at $FATHOM_CONFIG if path is empty.
func Open(path string) (*Client, error) {
	config, err := LoadConfig(path)
	if err != nil {
		return nil, err
	}
	return New(config)
}

// New returns a client. It connects at the first call.
func New(config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	trust, err := auth.ParseTrust([]byte(config.CACertificate))
	if err != nil {
		return nil, fmt.Errorf("ca_certificate: %w", err)
	}
	c := &Client{
		config:   config,
		throttle: newRetryThrottle(),
		timeout:  cmp.Or(config.Timeout, DefaultTimeout),
		transport: newTransport(
			config.Endpoints, config.Token, trust.NewAPIClientConfig(),
			cmp.Or(config.FailoverTimeout, DefaultFailoverTimeout),
		),
	}
	const baseURL = "https://" + auth.APIServerName
	options := connect.WithClientOptions(
		connect.WithCodec(apicodec.Binary{}),
		connect.WithReadMaxBytes(maxResponseSize),
		connect.WithAcceptCompression("gzip", nil, nil),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.interceptUnary)),
	)
	c.NetworkServiceClient = fathomv1connect.NewNetworkServiceClient(c.transport, baseURL, options)
	c.HostServiceClient = fathomv1connect.NewHostServiceClient(c.transport, baseURL, options)
	c.ClusterServiceClient = fathomv1connect.NewClusterServiceClient(c.transport, baseURL, options)
	c.DiagnosticServiceClient = fathomv1connect.NewDiagnosticServiceClient(c.transport, baseURL, options)
	c.router = newWriteRouter(c.NetworkServiceClient, c.transport.endpoints)
	return c, nil
}

// Config returns the configuration that the client was made from.
func (c *Client) Config() Config { return c.config }

// Close ends the client's connections. Writes in progress fail.
func (c *Client) Close() {
	c.router.close()
	c.transport.close()
}

// Write applies the operations of request to its tenant atomically. Concurrent
// writes share one stream to each controller, so tens of thousands of
// goroutines may call it at once. It neither modifies nor retains request.
func (c *Client) Write(ctx context.Context, request *fathomv1.WriteRequest) (*fathomv1.WriteResponse, error) {
	requestID := request.GetRequestId()
	if requestID == "" {
		requestID = NewRequestID()
	}
	copyRequest := func() *fathomv1.WriteRequest {
		copied := request.CloneVT()
		copied.RequestId = requestID
		return copied
	}
	size := request.SizeVT() + len(requestID) - len(request.GetRequestId())
	if size > maxStreamedSize || len(request.GetOperations()) > maxStreamedOperationCount {
		return c.writeUnary(ctx, copyRequest())
	}
	deadline := time.Now().Add(c.timeout)
	var response *fathomv1.WriteResponse
	var failedStream *writeStream
	failure := c.runAttempts(ctx, deadline, request.GetTenant(), requestID, func() *WriteError {
		stream, failure := c.router.selectStream(ctx, deadline, request.GetTenant(), failedStream)
		if failure != nil {
			return failure
		}
		// An overload may refuse most calls, so this precedes the copy and the timer.
		if !stream.backlog.addWrite(request.GetTenant(), time.Now()) {
			return newBacklogError()
		}
		// A child context would register with ctx, whose mutex thousands of concurrent writes may share.
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		response, failure = stream.write(ctx, timer.C, copyRequest(), size)
		if failure != nil && failure.Cause.Code() == connect.CodeUnavailable {
			failedStream = stream
		}
		return failure
	})
	if failure != nil {
		return nil, failure
	}
	return response, nil
}

// writeUnary gives a large write its own call, so that the writes of other tenants do not wait behind it on a stream.
func (c *Client) writeUnary(ctx context.Context, request *fathomv1.WriteRequest) (*fathomv1.WriteResponse, error) {
	if size := request.SizeVT(); size > apicodec.MaxMessageSize {
		cause := fmt.Errorf("request of %d bytes: the limit is %d", size, apicodec.MaxMessageSize)
		return nil, &WriteError{
			RequestID: request.GetRequestId(),
			Outcome:   fathomv1.Outcome_OUTCOME_REFUSED,
			Cause:     connect.NewError(connect.CodeInvalidArgument, cause),
		}
	}
	return c.NetworkServiceClient.Write(ctx, request)
}
