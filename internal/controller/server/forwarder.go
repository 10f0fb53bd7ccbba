package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/apicodec"
)

// forwardedAgeHeader marks a forwarded call, which is not forwarded again. Its value is the age in milliseconds of the
// client's connection, which adds to the time that the request may have been delayed.
const forwardedAgeHeader = "Fathom-Forwarded-Age-Ms"

// forwarder passes the calls of a tenant whose shard is not local to a controller that has a replica.
type forwarder struct {
	shards     *Shards
	tokenKey   token.Key
	httpClient *http.Client
	// streamedWriteCounts holds the streamed writes in progress, each of which is a call at the replica.
	streamedWriteCounts admission.Counter
}

func newForwarder(config Config) *forwarder {
	transport := &http.Transport{
		// The trusted authorities can change while the controller runs.
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialer := tls.Dialer{
				Config:    config.Credentials.Trust().NewAPIClientConfig(),
				NetDialer: &net.Dialer{Timeout: time.Second},
			}
			dialer.Config.NextProtos = []string{"h2"}
			return dialer.DialContext(ctx, network, address)
		},
		ForceAttemptHTTP2: true,
		MaxConnsPerHost:   16,
		IdleConnTimeout:   idleTimeout / 2,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: time.Second},
	}
	return &forwarder{shards: config.Shards, tokenKey: config.TokenKey, httpClient: &http.Client{Transport: transport}}
}

// findShard returns the shard of the tenant that request concerns, or the system shard if it names no valid one.
func (f *forwarder) findShard(ctx context.Context, request any) int {
	if wait, isWait := request.(*fathomv1.WaitForVersionRequest); isWait && wait.GetTenantId() != 0 {
		if shardIndex := model.ShardOfID(wait.GetTenantId()); shardIndex < len(f.shards.tenantShards) {
			return shardIndex
		}
		return model.SystemShard
	}
	var name string
	switch request := request.(type) {
	case *fathomv1.GetTenantRequest:
		name = request.GetName()
	case interface{ GetTenant() string }:
		name = request.GetTenant()
	}
	name, err := input.NormalizeName("tenant", cmp.Or(name, getCaller(ctx).GetTenant()))
	if err != nil {
		return model.SystemShard
	}
	return f.shards.getTenantShard(name).index
}

func (f *forwarder) interceptUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		shardIndex := f.findShard(ctx, request.Any())
		ageMs, err := strconv.ParseUint(request.Header().Get(forwardedAgeHeader), 10, 32)
		isForwarded := err == nil
		if isForwarded {
			aged := *getConnection(ctx)
			aged.acceptTime = aged.acceptTime.Add(-time.Duration(ageMs) * time.Millisecond)
			ctx = context.WithValue(ctx, connectionKey{}, &aged)
		} else if !f.shards.isLocal(shardIndex) {
			return f.forwardUnary(ctx, shardIndex, request)
		}
		response, err := next(ctx, request)
		isRead := request.Spec().IdempotencyLevel == connect.IdempotencyNoSideEffects
		if !isRead || f.shards.node.ShardStatus(shardIndex).Placement != raftnode.NotPlaced {
			return response, err
		}
		// The replica was removed during the call, so the response may come from its empty state.
		if isForwarded {
			return nil, newError(connect.CodeUnavailable, "shard %d has moved from %s", shardIndex,
				f.shards.controllerName)
		}
		return f.forwardUnary(ctx, shardIndex, request)
	}
}

func (f *forwarder) forwardUnary(
	ctx context.Context, shardIndex int, request connect.AnyRequest,
) (connect.AnyResponse, error) {
	encoded, err := f.forward(ctx, shardIndex, request.Spec(), mustMarshal(request.Any().(generatedMessage)))
	if err != nil {
		return nil, err
	}
	response := dynamicpb.NewMessage(request.Spec().Schema.(protoreflect.MethodDescriptor).Output())
	return connect.NewResponse(response), proto.Unmarshal(encoded, response)
}

// startWrite forwards a streamed write without blocking. The replica admits it, and charges it to the tenant.
func (f *forwarder) startWrite(
	ctx context.Context, shardIndex int, request *fathomv1.WriteRequest, done func(*commandv1.Result),
) {
	caller := getCaller(ctx)
	if err := caller.acquireCall(&f.streamedWriteCounts); err != nil {
		done(&commandv1.Result{Error: newNotSavedError(err)})
		return
	}
	encodedRequest := mustMarshal(request)
	go func() {
		encoded, err := f.forward(
			ctx, shardIndex, connect.Spec{Procedure: fathomv1connect.NetworkServiceWriteProcedure}, encodedRequest,
		)
		f.streamedWriteCounts.Release(caller.getAccountID(), 1)
		response := new(fathomv1.WriteResponse)
		if err == nil {
			err = response.UnmarshalVT(encoded)
		}
		if err != nil {
			done(&commandv1.Result{Error: extractWriteError(err)})
		} else {
			done(&commandv1.Result{Write: response})
		}
	}()
}

// forward tries the shard's replicas in turn, as long as the call has certainly had no effect.
func (f *forwarder) forward(
	ctx context.Context, shardIndex int, spec connect.Spec, request encodedMessage,
) ([]byte, error) {
	failure := newNotSavedError(
		newError(connect.CodeUnavailable, "%s reaches no replica of shard %d", f.shards.controllerName, shardIndex),
	)
	isRead := spec.IdempotencyLevel == connect.IdempotencyNoSideEffects
	for _, replica := range f.shards.node.ListRemoteReplicas(shardIndex) {
		response, err := f.callReplica(ctx, shardIndex, replica, spec.Procedure, request)
		if err == nil {
			return response, nil
		}
		failure = extractWriteError(err)
		hadNoEffect := isRead || failure.GetOutcome() == fathomv1.Outcome_OUTCOME_NOT_SAVED
		if !hadNoEffect || connect.Code(failure.GetCode()) != connect.CodeUnavailable {
			break
		}
	}
	if isRead {
		return nil, newError(connect.Code(failure.GetCode()), "%s", failure.GetMessage())
	}
	return nil, convertWriteError(failure)
}

// callReplica has no timeout, because a wait can be long. It ends the call when the replica stops responding.
func (f *forwarder) callReplica(
	ctx context.Context, shardIndex int, replica raftnode.Member, procedure string, encoded encodedMessage,
) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		isReplica := func(member raftnode.Member) bool { return member.ID == replica.ID }
		for notify.Sleep(ctx, quorumCheckInterval) == nil {
			if !slices.ContainsFunc(f.shards.node.ListRemoteReplicas(shardIndex), isReplica) {
				cancel()
			}
		}
	}()
	request := connect.NewRequest(&encoded)
	request.Header().Set("Authorization", "Bearer "+f.tokenKey.Sign(getCaller(ctx).GetId()))
	ageMs := time.Since(getConnection(ctx).acceptTime).Milliseconds() + 1
	request.Header().Set(forwardedAgeHeader, strconv.FormatInt(ageMs, 10))
	url := "https://" + decodeMetadata(replica).APIAddress + procedure
	client := connect.NewClient[encodedMessage, encodedMessage](f.httpClient, url, connect.WithCodec(apicodec.Binary{}))
	response, err := client.CallUnary(ctx, request)
	if err != nil {
		return nil, err
	}
	return *response.Msg, nil
}

// extractWriteError returns the outcome that a controller reported with err. Without one, the outcome is unknown.
func extractWriteError(err error) *fathomv1.WriteError {
	reported, _ := errors.AsType[*connect.Error](err)
	if !connect.IsWireError(err) {
		return machine.NewWriteError(
			fathomv1.Outcome_OUTCOME_UNKNOWN,
			newError(connect.CodeUnavailable, "forward the call: %s", err.Error()),
		)
	}
	for _, detail := range reported.Details() {
		value, _ := detail.Value()
		if failure, isFailure := value.(*fathomv1.WriteError); isFailure {
			return failure
		}
	}
	return &fathomv1.WriteError{
		Outcome: fathomv1.Outcome_OUTCOME_UNKNOWN,
		Code:    uint32(reported.Code()),
		Message: reported.Message(),
	}
}

// encodedMessage passes through apicodec.Binary unchanged.
type encodedMessage []byte

func (m *encodedMessage) MarshalVT() ([]byte, error) { return slices.Clone(*m), nil }

func (m *encodedMessage) UnmarshalVT(data []byte) error {
	*m = slices.Clone(data)
	return nil
}
