package writes

import (
	"context"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

// systemRequest is an API request that changes the system shard.
type systemRequest interface {
	apicall.GeneratedMessage
	GetRequestId() string
}

// WriteSystem saves command as the effect of request, and logs who changed target.
// If refusal is set, it is the result instead, unless request is a retry.
func (p *Pipeline) WriteSystem(
	ctx context.Context, request systemRequest, target string, command *commandv1.SystemCommand, refusal error,
) (*commandv1.Result, error) {
	spelling := request.GetRequestId()
	requestID, err := normalizeRequestID(spelling)
	if err != nil {
		return nil, apierror.ConvertWriteError(apierror.NewRefusal(err))
	}
	message := request.ProtoReflect()
	setSpelling := func(spelling string) {
		message.Set(message.Descriptor().Fields().ByName("request_id"), protoreflect.ValueOfString(spelling))
		content := append(apicall.MustMarshal(request), message.Descriptor().Name()...)
		command.Header = machine.NewHeader("", strings.TrimSpace(spelling), content, access.GetCaller(ctx).GetId())
		command.Header.RequestId = []byte(requestID)
		if refusal != nil {
			command.Header.Refusal = apierror.NewRefusal(refusal)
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
		return nil, apierror.ConvertWriteError(result.GetError())
	}
	access.LogAuditEvent(ctx, request, "target", target, "request_id", requestID)
	return result, nil
}

func (p *Pipeline) proposeToSystem(ctx context.Context, command *commandv1.SystemCommand) (raftnode.Result, error) {
	version, err := p.shards.GetFeatureVersion()
	if err != nil {
		return raftnode.Result{}, apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	// Only the command that raises the version has one already.
	version = max(version, feature.Version(command.FeatureVersion))
	command.FeatureVersion = uint32(version)
	apicall.GetConnection(ctx).SetEarliestSendTime(command.Header, p.shards.System.GetClockMs())
	encoded := apicall.MustMarshal(command)
	if err := apicall.CheckFields(command, encoded, version); err != nil {
		return raftnode.Result{}, apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	return p.shards.Propose(ctx, model.SystemShard, encoded)
}
