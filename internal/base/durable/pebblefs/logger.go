package pebblefs

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
)

// NewLogger returns a pebble.Logger that writes to logger, and panics in Fatalf.
func NewLogger(logger *slog.Logger) pebble.Logger { return pebbleLogger{logger} }

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble: " + fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("pebble: " + fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("pebble: " + fmt.Sprintf(format, arguments...))
}
