package sessionfailure

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/wire"
)

func TestEveryFailureIsCountedAndEachReasonIsLoggedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		recorder := NewRecorder("failures_total")
		fenced := RefusalError{&sessionv1.Refusal{Reason: sessionv1.Refusal_REASON_FENCED}}
		unknown := RefusalError{&sessionv1.Refusal{Reason: 99}}
		for _, err := range []error{io.EOF, fenced, fenced, unknown, ErrProtocol, fmt.Errorf("%w", wire.ErrFrameTooLarge)} {
			recorder.Record(slog.New(slog.NewTextHandler(&log, nil)), err, "host_id", 256)
		}
		for reason, expected := range map[string]float64{"fenced": 2, "unspecified": 1, "protocol": 1, "oversized": 1} {
			require.Equal(t, expected, testutil.ToFloat64(recorder.WithLabelValues(reason)), reason)
		}
		require.Equal(t, 4, strings.Count(log.String(), "host_id=256"))
	})
}
