package agent

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/host"
)

func TestOnlyALastingOutageIsLoggedWithItsCause(t *testing.T) {
	t.Parallel()
	for outageDuration, expectedWarningCount := range map[time.Duration]int{2 * time.Second: 0, 5 * time.Second: 1, 150 * time.Second: 3} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			var log strings.Builder
			startedAt := time.Now()
			logSessionOutages(ctx, slog.New(slog.NewTextHandler(&log, nil)), func() host.SessionStatus {
				if time.Since(startedAt) < outageDuration {
					return host.SessionStatus{Err: errors.New("no route to host")}
				}
				return host.SessionStatus{Frontend: "192.0.2.1:7443"}
			})
			require.Equal(t, expectedWarningCount, strings.Count(log.String(), "level=WARN"))
			require.Equal(t, expectedWarningCount, strings.Count(log.String(), "no route to host"))
			require.Equal(t, min(expectedWarningCount, 1), strings.Count(log.String(), "session restored"))
		})
	}
}
