package agent

import (
	"context"
	"log/slog"
	"time"

	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/base/notify"
)

const (
	sessionCheckInterval = time.Second
	// firstOutageWarningDelay exceeds the duration of a failover, which is no cause for a warning.
	firstOutageWarningDelay = 2 * time.Second
	outageWarningInterval   = time.Minute
)

// logSessionOutages logs why the host has no session for as long as that lasts, until ctx ends.
func logSessionOutages(ctx context.Context, logger *slog.Logger, getStatus func() host.SessionStatus) {
	var outageDuration time.Duration
	for notify.Sleep(ctx, sessionCheckInterval) == nil {
		status := getStatus()
		if status.Err == nil {
			if outageDuration > firstOutageWarningDelay {
				logger.Info("session restored", "frontend", status.Frontend)
			}
			outageDuration = 0
			continue
		}
		if outageDuration%outageWarningInterval == firstOutageWarningDelay {
			logger.Warn("no session with a frontend", "duration", outageDuration.String(), "error", status.Err)
		}
		outageDuration += sessionCheckInterval
	}
}
