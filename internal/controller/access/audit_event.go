package access

import (
	"context"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/controller/apierror"
)

// RecordAction logs who makes request. It must precede an action that has no other record, and that action must not
// happen after an error. attributes are alternating keys and values.
func RecordAction(ctx context.Context, request proto.Message, attributes ...any) error {
	if err := daemon.WriteRequiredRecord(ctx, newAuditLine(ctx, request, attributes)); err != nil {
		// Another controller's log may work.
		return apierror.New(connect.CodeUnavailable, "cannot write the audit line of this call: %w", err)
	}
	return nil
}

// LogAuditEvent logs the line of RecordAction, also whatever --log-level is, but a blocked log may drop it.
// It is for an action that has another record.
func LogAuditEvent(ctx context.Context, request proto.Message, attributes ...any) {
	// Handle does not check the level. Its failure cannot be logged.
	_ = slog.Default().Handler().Handle(ctx, newAuditLine(ctx, request, attributes))
}

func newAuditLine(ctx context.Context, request proto.Message, attributes []any) slog.Record {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("action", string(request.ProtoReflect().Descriptor().Name()))
	record.Add(attributes...)
	record.Add("token", GetCaller(ctx).GetName())
	return record
}
