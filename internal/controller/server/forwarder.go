package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/reads"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/controller/waits"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/apicodec"
)

// callForwarder passes the calls of a tenant whose shard is not local to a controller that has a replica.
type callForwarder struct {
	shards         *shards.Set
	reader         *reads.Reader
	waiter         *waits.Waiter
	tokenKey       token.Key
	httpClient     connect.HTTPClient
	streamedWrites forwardingQueue
}

func newCallForwarder(config Config, reader *reads.Reader, waiter *waits.Waiter) *callForwarder {
	return &callForwarder{
		shards: config.Shards, reader: reader, waiter: waiter, tokenKey: config.TokenKey, httpClient: newForwarderTransport(config.Credentials),
	}
}

// findShard returns the shard of the tenant that request concerns, or the system shard if it names no valid one.
func (f *callForwarder) findShard(ctx context.Context, request any) int {
	if wait, isWait := request.(*fathomv1.WaitForVersionRequest); isWait && wait.GetTenantId() != 0 {
		if shardIndex := model.ShardOfID(wait.GetTenantId()); shardIndex < len(f.shards.Tenants) {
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
	name, err := input.NormalizeName("tenant", cmp.Or(name, access.GetCaller(ctx).GetTenant()))
	if err != nil {
		return model.SystemShard
	}
	return f.shards.GetTenantShard(name).Index
}

func (f *callForwarder) interceptUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		startTime := time.Now()
		shardIndex := f.findShard(ctx, request.Any())
		ageMs, err := strconv.ParseUint(request.Header().Get(forwardedAgeHeader), 10, 32)
		isForwarded := err == nil
		if isForwarded {
			aged := *apicall.GetConnection(ctx)
			aged.AcceptTime = aged.AcceptTime.Add(-time.Duration(ageMs) * time.Millisecond)
			ctx = apicall.WithConnection(ctx, &aged)
		} else if !f.shards.IsLocal(shardIndex) {
			return f.forwardUnary(ctx, shardIndex, request, startTime)
		}
		isRemoved := func() bool { return f.shards.Node.ShardStatus(shardIndex).Placement == raftnode.NotPlaced }
		localContext := ctx
		if request.Spec().Procedure == fathomv1connect.NetworkServiceWaitForVersionProcedure {
			if localContext, err = f.prepareWait(ctx, request); err != nil {
				return nil, err
			}
			var stopPolling func()
			localContext, stopPolling = apicall.CancelOnCondition(localContext, shards.MaxStaleness, isRemoved)
			defer stopPolling()
		}
		response, err := next(localContext, request)
		isRead := request.Spec().IdempotencyLevel == connect.IdempotencyNoSideEffects
		if !isRead || !isRemoved() {
			return response, err
		}
		// The replica was removed during the call, so the response may come from its empty state.
		if isForwarded {
			return nil, apierror.New(connect.CodeUnavailable, "shard %d has moved from %s", shardIndex,
				f.shards.ControllerName)
		}
		return f.forwardUnary(ctx, shardIndex, request, startTime)
	}
}

// forwardUnary forwards a call that was received at startTime.
func (f *callForwarder) forwardUnary(
	ctx context.Context, shardIndex int, request connect.AnyRequest, startTime time.Time,
) (connect.AnyResponse, error) {
	encoded, failure := f.forwardToReplicas(ctx, shardIndex, request.Spec(), func() []byte {
		return apicall.MustMarshal(reduceWaitTimeout(request.Any().(apicall.GeneratedMessage), time.Since(startTime)))
	})
	switch {
	case failure == nil:
	case request.Spec().IdempotencyLevel == connect.IdempotencyNoSideEffects:
		return nil, convertReadError(failure)
	default:
		return nil, apierror.ConvertWriteError(failure)
	}
	response := dynamicpb.NewMessage(request.Spec().Schema.(protoreflect.MethodDescriptor).Output())
	return connect.NewResponse(response), proto.Unmarshal(encoded, response)
}

// reduceWaitTimeout returns request, or a copy of a valid wait whose timeout is shorter by elapsed.
func reduceWaitTimeout(request apicall.GeneratedMessage, elapsed time.Duration) apicall.GeneratedMessage {
	wait, isWait := request.(*fathomv1.WaitForVersionRequest)
	if !isWait || int64(wait.GetTimeoutMs()) > input.MaxWaitTimeout.Milliseconds() {
		return request
	}
	wait = wait.CloneVT()
	wait.TimeoutMs = uint32(max(0, int64(wait.GetTimeoutMs())-elapsed.Milliseconds()))
	return wait
}

func convertReadError(failure *fathomv1.WriteError) error {
	return apierror.New(connect.Code(failure.GetCode()), "%s", failure.GetMessage())
}

// getTenant is GetTenant for a tenant of any shard.
func (f *callForwarder) getTenant(ctx context.Context, name string) (*fathomv1.Tenant, error) {
	request := &fathomv1.GetTenantRequest{Name: name}
	shardIndex := f.findShard(ctx, request)
	if f.shards.IsLocal(shardIndex) {
		// A replica that was removed meanwhile is empty.
		if tenant, err := f.reader.GetTenant(ctx, request); f.shards.IsLocal(shardIndex) {
			return tenant, err
		}
	}
	spec := connect.Spec{
		Procedure: fathomv1connect.NetworkServiceGetTenantProcedure, IdempotencyLevel: connect.IdempotencyNoSideEffects,
	}
	encoded, failure := f.forwardToReplicas(ctx, shardIndex, spec, func() []byte { return apicall.MustMarshal(request) })
	if failure != nil {
		return nil, convertReadError(failure)
	}
	tenant := new(fathomv1.Tenant)
	return tenant, tenant.UnmarshalVT(encoded)
}

// forwardToReplicas passes a call to one replica after another until one answers.
func (f *callForwarder) forwardToReplicas(
	ctx context.Context, shardIndex int, spec connect.Spec, encodeRequest func() []byte,
) ([]byte, *fathomv1.WriteError) {
	listReplicas := func() []raftnode.Member { return f.shards.Node.ListRemoteReplicas(shardIndex) }
	unreachable := apierror.New(connect.CodeUnavailable, "%s reaches no replica of shard %d", f.shards.ControllerName, shardIndex)
	return tryReplicas(apierror.NewNotSaved(unreachable), listReplicas, func(replica raftnode.Member) ([]byte, error) {
		return f.callReplica(ctx, shardIndex, replica, spec.Procedure, encodeRequest())
	})
}

// tryReplicas calls each replica once, while the failures are connect.CodeUnavailable. It lists them again for each attempt,
// because a stall that ends one may also change the leader. A write's request ID makes it safe to repeat after an unknown
// outcome, which then stands unless a replica's refusal covers all attempts. failure is the result if there is no replica.
func tryReplicas(
	failure *fathomv1.WriteError, listReplicas func() []raftnode.Member, callReplica func(raftnode.Member) ([]byte, error),
) ([]byte, *fathomv1.WriteError) {
	var triedIDs []uint64
	for connect.Code(failure.GetCode()) == connect.CodeUnavailable {
		replicas := slices.DeleteFunc(listReplicas(), func(replica raftnode.Member) bool { return slices.Contains(triedIDs, replica.ID) })
		if len(replicas) == 0 {
			break
		}
		triedIDs = append(triedIDs, replicas[0].ID)
		response, err := callReplica(replicas[0])
		if err == nil {
			return response, nil
		}
		wasUnknown := failure.GetOutcome() == fathomv1.Outcome_OUTCOME_UNKNOWN
		if failure = extractWriteError(err); wasUnknown && failure.GetOutcome() == fathomv1.Outcome_OUTCOME_NOT_SAVED {
			failure.Outcome = fathomv1.Outcome_OUTCOME_UNKNOWN
		}
	}
	return nil, failure
}

// callReplica has no timeout, because a wait can be long. It ends the call when the replica stops responding.
func (f *callForwarder) callReplica(
	ctx context.Context, shardIndex int, replica raftnode.Member, procedure string, encoded encodedMessage,
) ([]byte, error) {
	isReplica := func(member raftnode.Member) bool { return member.ID == replica.ID }
	ctx, stopPolling := apicall.CancelOnCondition(ctx, shards.QuorumCheckInterval, func() bool {
		return !slices.ContainsFunc(f.shards.Node.ListRemoteReplicas(shardIndex), isReplica)
	})
	defer stopPolling()
	request := connect.NewRequest(&encoded)
	request.Header().Set("Authorization", "Bearer "+f.tokenKey.Sign(access.GetCaller(ctx).GetId()))
	if ctx.Value(streamedWriteKey{}) != nil {
		request.Header().Set(streamedWriteHeader, "1")
	}
	if ctx.Value(peerWaitKey{}) != nil {
		request.Header().Set(peerWaitHeader, "1")
	}
	url := "http://" + replica.PeerAddress + procedure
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
		cause := apierror.New(connect.CodeUnavailable, "forward the call: %s", err.Error())
		if errors.Is(err, errNotConnected) {
			return apierror.NewNotSaved(cause)
		}
		return machine.NewWriteError(fathomv1.Outcome_OUTCOME_UNKNOWN, cause)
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
