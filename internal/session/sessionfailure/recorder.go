// Package sessionfailure logs and counts the sessions that one end refused or could not carry, alike on hosts and
// frontends.
package sessionfailure

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/wire"
)

// ErrProtocol marks the error of a peer's invalid message.
var ErrProtocol = errors.New("invalid session message")

// RefusalError is the end of a session by a Refusal.
type RefusalError struct{ *sessionv1.Refusal }

func (e RefusalError) Error() string { return fmt.Sprintf("refused with %s: %q", e.Reason, e.Detail) }

// Recorder is a counter with the label "reason". It is safe for concurrent use.
type Recorder struct {
	*prometheus.CounterVec
	// logLimits has one limit per reason, so that a reconnection storm neither floods the log nor hides another reason.
	logLimits map[sessionv1.Refusal_Reason]*rate.Sometimes
}

// NewRecorder returns a recorder whose counter has metricName.
func NewRecorder(metricName string) *Recorder {
	options := prometheus.CounterOpts{Name: metricName, Help: "Sessions that were refused, invalid or oversized."}
	recorder := &Recorder{
		CounterVec: prometheus.NewCounterVec(options, []string{"reason"}),
		logLimits:  map[sessionv1.Refusal_Reason]*rate.Sometimes{},
	}
	for reason := range sessionv1.Refusal_Reason_name {
		recorder.logLimits[sessionv1.Refusal_Reason(reason)] = &rate.Sometimes{Interval: 5 * time.Second}
	}
	return recorder
}

// Record takes the error that ended a session. A broken connection is only logged at debug level.
func (r *Recorder) Record(logger *slog.Logger, err error, attributes ...any) {
	attributes = append(attributes, "error", err)
	var reason sessionv1.Refusal_Reason
	switch refusal, isRefusal := errors.AsType[RefusalError](err); {
	case errors.Is(err, wire.ErrFrameTooLarge):
		reason = sessionv1.Refusal_REASON_OVERSIZED
	case errors.Is(err, ErrProtocol):
		reason = sessionv1.Refusal_REASON_PROTOCOL
	case !isRefusal:
		logger.Debug("session ended", attributes...)
		return
	case r.logLimits[refusal.Reason] != nil:
		reason = refusal.Reason
	}
	r.WithLabelValues(strings.ToLower(strings.TrimPrefix(reason.String(), "REASON_"))).Inc()
	r.logLimits[reason].Do(func() { logger.Warn("session failed", attributes...) })
}
