package server

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/network/apicodec"
)

const (
	// maxPublicRequestSize bounds a request that needs no token.
	maxPublicRequestSize = 4096
	// shutdownTimeout is how long the calls in progress may continue after GOAWAY.
	shutdownTimeout = 500 * time.Millisecond
)

// serveAPI serves Connect, gRPC, health checks and reflection on one TLS listener until ctx ends.
func (s *Server) serveAPI(ctx context.Context, listener net.Listener) error {
	options := connect.WithHandlerOptions(
		connect.WithCodec(apicodec.Limited{Codec: apicodec.Binary{}}),
		connect.WithCodec(apicodec.Limited{Codec: apicodec.JSON("json")}),
		connect.WithCodec(apicodec.Limited{Codec: apicodec.JSON("json; charset=utf-8")}),
		connect.WithCompression("gzip", nil, nil),
		connect.WithReadMaxBytes(apicodec.MaxMessageSize),
		connect.WithInterceptors(
			connect.UnaryInterceptorFunc(s.interceptUnary),
			s.authenticator,
			connect.UnaryInterceptorFunc(s.network.forwarder.interceptUnary),
			connect.UnaryInterceptorFunc(s.reads.interceptUnary),
		),
	)
	mux := http.NewServeMux()
	addService := func(path string, handler http.Handler) {
		errorWriter := connect.NewErrorWriter(options)
		mux.Handle(path, s.authenticator.requireToken(addOutcomeToDecodingErrors(handler, errorWriter), errorWriter))
	}
	addService(fathomv1connect.NewNetworkServiceHandler(s.network, options))
	addService(fathomv1connect.NewHostServiceHandler(s.hosts, options))
	addService(fathomv1connect.NewClusterServiceHandler(s.cluster, options))
	addService(fathomv1connect.NewDiagnosticServiceHandler(s.diagnostics, options))
	mux.Handle(grpchealth.NewHandler(healthChecker{s.config.Shards}, connect.WithReadMaxBytes(maxPublicRequestSize)))
	reflector, err := newReflector()
	if err != nil {
		return err
	}
	mux.Handle(grpcreflect.NewHandlerV1(reflector, connect.WithReadMaxBytes(maxPublicRequestSize)))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, connect.WithReadMaxBytes(maxPublicRequestSize)))

	httpServer := &http.Server{
		Handler:        renewConnections(addOutcomeToJSONErrors(mux)),
		ConnContext:    newConnectionContextFunc(ctx.Done()),
		TLSConfig:      s.config.Credentials.NewAPIServerConfig(),
		ReadTimeout:    requestTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			// A large request delays the other calls of its connection by one frame.
			MaxReadFrameSize:              64 << 10,
			MaxConcurrentStreams:          1024,
			MaxReceiveBufferPerConnection: 4<<20 - 1,
			// Writes in this buffer wait first in, first out, where admission cannot see them.
			MaxReceiveBufferPerStream: 128 << 10,
			SendPingTimeout:           30 * time.Second,
			WriteByteTimeout:          30 * time.Second,
		},
	}
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- httpServer.ServeTLS(listener, "", "") }()
	defer httpServer.Close()
	select {
	case err := <-serveErrors:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	// Calls that outlast the timeout, such as long waits, are ended by Close.
	_ = httpServer.Shutdown(shutdownContext)
	return ctx.Err()
}

// interceptUnary refuses unknown fields, gives errors their status code and records metrics.
//
// The error of a call that changes state is marked as not saved unless it has an
// outcome, so a handler must set one on every error that follows a proposal.
func (s *Server) interceptUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		startTime := time.Now()
		markDecoded(ctx)
		_, err = encodeRequest(request.Any().(generatedMessage))
		if err == nil {
			response, err = next(ctx, request)
		}
		if err != nil {
			coded := machine.ConvertError(err)
			if request.Spec().IdempotencyLevel != connect.IdempotencyNoSideEffects && len(coded.Details()) == 0 {
				err = convertWriteError(newNotSavedError(err))
			} else {
				err = coded
			}
		}
		s.metrics.observeCall(request.Spec().Procedure, err, time.Since(startTime))
		return response, err
	}
}
