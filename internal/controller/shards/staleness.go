package shards

import (
	"context"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// callStaleness is the highest staleness among the shards' answers that one call has used.
type callStaleness struct {
	mutex sync.Mutex
	maxMs uint64
}

type callStalenessKey struct{}

// recordStaleness has no effect outside of AddShardStaleness.
func recordStaleness(ctx context.Context, stalenessMs uint64) {
	if staleness, isTracked := ctx.Value(callStalenessKey{}).(*callStaleness); isTracked {
		staleness.raiseTo(stalenessMs)
	}
}

func (s *callStaleness) raiseTo(stalenessMs uint64) (maxMs uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxMs = max(s.maxMs, stalenessMs)
	return s.maxMs
}

// AddShardStaleness raises the staleness_ms of a response to that of the remote replicas that the call has queried.
func AddShardStaleness(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		staleness := &callStaleness{}
		response, err := next(context.WithValue(ctx, callStalenessKey{}, staleness), request)
		if err != nil {
			return nil, err
		}
		if stated, hasStaleness := response.Any().(interface{ GetStalenessMs() uint64 }); hasStaleness {
			message := response.Any().(proto.Message).ProtoReflect()
			message.Set(message.Descriptor().Fields().ByName("staleness_ms"),
				protoreflect.ValueOfUint64(staleness.raiseTo(stated.GetStalenessMs())))
		}
		return response, nil
	}
}
