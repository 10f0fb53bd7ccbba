package access

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"fathom.example/fathom/internal/base/daemon"
)

// LogAuditEvent logs who made request, whatever --log-level is. attributes are alternating keys and values.
func LogAuditEvent(ctx context.Context, request proto.Message, attributes ...any) {
	action := string(request.ProtoReflect().Descriptor().Name())
	handler := slog.With("action", action).With(attributes...).With("token", GetCaller(ctx).GetName()).Handler()
	// Handle does not check the level. Its failure cannot be logged.
	_ = handler.Handle(ctx, slog.NewRecord(time.Now(), slog.LevelInfo, daemon.AuditMessage, 0))
}
