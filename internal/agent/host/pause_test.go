package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseIsKnownBeforeAndAfterTheNextCheck(t *testing.T) {
	var detector pauseDetector
	for _, resumedAt := range []time.Duration{10 * time.Second, 12 * time.Second} {
		for now := resumedAt; now < resumedAt+time.Second; now += pauseCheckInterval {
			require.Equal(t, resumedAt, detector.getResumeTime(now))
			detector.recordCheck(now)
		}
	}
}
