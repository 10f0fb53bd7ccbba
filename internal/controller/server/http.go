package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/network/apicodec"
)

// maxPublicRequestSize bounds a request that needs no token.
const maxPublicRequestSize = 4096

// serveAPI serves Connect, gRPC, health checks and reflection on one TLS listener until ctx ends.
func (s *Server) serveAPI(ctx context.Context, listener net.Listener) error {
	options := connect.WithHandlerOptions(
		connect.WithCodec(apicodec.Limited{Codec: apicodec.Binary{}}),
		connect.WithCodec(streamJSONCodec{apicodec.Limited{Codec: apicodec.JSON("json")}}),
		connect.WithCodec(streamJSONCodec{apicodec.Limited{Codec: apicodec.JSON("json; charset=utf-8")}}),
		connect.WithCompression("gzip", nil, nil),
		connect.WithReadMaxBytes(apicodec.MaxMessageSize),
		connect.WithInterceptors(
			connect.UnaryInterceptorFunc(s.interceptUnary),
			s.limiter.authenticator,
			connect.UnaryInterceptorFunc(s.network.forwarder.interceptUnary),
			s.admitRead,
			connect.UnaryInterceptorFunc(shards.AddShardStaleness),
		),
	)
	mux := http.NewServeMux()
	addService := func(path string, handler http.Handler) {
		errorWriter := connect.NewErrorWriter(options)
		mux.Handle(path, s.limiter.requireToken(addOutcomeToDecodingErrors(handler, errorWriter), errorWriter))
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
	return s.serveConnections(ctx, listener, renewConnections(addOutcomeToJSONErrors(mux)))
}

// interceptUnary refuses unknown fields, gives errors their status code and records metrics.
//
// The error of a call that changes state is marked as not saved unless it has an
// outcome, so a handler must set one on every error that follows a proposal.
func (s *Server) interceptUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		startTime := time.Now()
		markDecoded(ctx)
		_, err = apicall.EncodeRequest(request.Any().(apicall.GeneratedMessage))
		if err == nil {
			response, err = callContained(ctx, next, request)
		}
		if err != nil {
			coded := machine.ConvertError(err)
			if request.Spec().IdempotencyLevel != connect.IdempotencyNoSideEffects && len(coded.Details()) == 0 {
				err = apierror.ConvertWriteError(apierror.NewNotSaved(err))
			} else {
				err = coded
			}
		}
		s.metrics.observeCall(request.Spec().Procedure, err, time.Since(startTime))
		return response, err
	}
}

// callContained answers a call whose handler panics. net/http would only reset its stream, which clients take for a failure
// of the connection.
func callContained(ctx context.Context, next connect.UnaryFunc, request connect.AnyRequest) (response connect.AnyResponse, err error) {
	cause := containment.Call(func() { response, err = next(ctx, request) })
	if cause == nil {
		return response, err
	}
	slog.Error("contained an internal error", "procedure", request.Spec().Procedure, "error", cause, "stack", string(cause.Stack))
	err = connect.NewError(connect.CodeInternal, errors.New("the controller has an internal error for this request; see its log"))
	if request.Spec().IdempotencyLevel != connect.IdempotencyNoSideEffects {
		err = apierror.ConvertWriteError(machine.NewWriteError(fathomv1.Outcome_OUTCOME_UNKNOWN, err))
	}
	return nil, err
}
