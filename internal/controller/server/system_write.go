package server

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

// systemRequest is an API request that changes the system shard.
type systemRequest interface {
	generatedMessage
	GetRequestId() string
}

// writeSystem saves command as the effect of request, and logs who changed target.
// If refusal is set, it is the result instead, unless request is a retry.
func (p *writePipeline) writeSystem(
	ctx context.Context, request systemRequest, target string, command *commandv1.SystemCommand, refusal error,
) (*commandv1.Result, error) {
	spelling := request.GetRequestId()
	requestID, err := normalizeRequestID(spelling)
	if err != nil {
		return nil, convertWriteError(newRefusal(err))
	}
	message := request.ProtoReflect()
	setSpelling := func(spelling string) {
		message.Set(message.Descriptor().Fields().ByName("request_id"), protoreflect.ValueOfString(spelling))
		content := append(mustMarshal(request), message.Descriptor().Name()...)
		command.Header = machine.NewHeader("", strings.TrimSpace(spelling), content, getCaller(ctx).GetId())
		command.Header.RequestId = []byte(requestID)
		if refusal != nil {
			command.Header.Refusal = newRefusal(refusal)
		}
	}
	setSpelling(spelling)
	if former := command.Header; spelling != requestID {
		// Another spelling of the request ID is not other content.
		setSpelling(requestID)
		setFormerKey(command.Header, former)
	}
	applied, err := p.proposeToSystem(ctx, command)
	if err != nil {
		return nil, err
	}
	result, _ := applied.Value.(*commandv1.Result)
	if result.GetError() != nil {
		return nil, convertWriteError(result.GetError())
	}
	logAuditEvent(ctx, request, "target", target, "request_id", requestID)
	return result, nil
}

// logAuditEvent logs who made request, whatever --log-level is. attributes are alternating keys and values.
func logAuditEvent(ctx context.Context, request proto.Message, attributes ...any) {
	action := string(request.ProtoReflect().Descriptor().Name())
	handler := slog.With("action", action).With(attributes...).With("token", getCaller(ctx).GetName()).Handler()
	// Handle does not check the level. Its failure cannot be logged.
	_ = handler.Handle(ctx, slog.NewRecord(time.Now(), slog.LevelInfo, daemon.AuditMessage, 0))
}

func (p *writePipeline) proposeToSystem(ctx context.Context, command *commandv1.SystemCommand) (raftnode.Result, error) {
	version, err := p.shards.getFeatureVersion()
	if err != nil {
		return raftnode.Result{}, convertWriteError(newNotSavedError(err))
	}
	// Only the command that raises the version has one already.
	version = max(version, feature.Version(command.FeatureVersion))
	command.FeatureVersion = uint32(version)
	getConnection(ctx).setEarliestSendTime(command.Header, p.shards.system.GetClockMs())
	encoded := mustMarshal(command)
	if err := checkFields(command, encoded, version); err != nil {
		return raftnode.Result{}, convertWriteError(newNotSavedError(err))
	}
	return p.shards.propose(ctx, model.SystemShard, encoded)
}

// propose saves one command. Its error has an outcome.
func (s *Shards) propose(ctx context.Context, shardIndex int, command []byte) (raftnode.Result, error) {
	if err := s.checkQuorumContact(shardIndex); err != nil {
		return raftnode.Result{}, convertWriteError(newNotSavedError(err))
	}
	result, err := s.node.Propose(ctx, shardIndex, command)
	if err != nil {
		return result, convertWriteError(newProposalError(err))
	}
	return result, nil
}

// newIncompleteError describes a failure that follows a saved command. A retry completes the call.
func newIncompleteError(err error) error {
	return convertWriteError(machine.NewWriteError(fathomv1.Outcome_OUTCOME_UNKNOWN, err))
}
