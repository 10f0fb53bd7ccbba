package link

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

func TestStallOfTheControllerMakesNoRequestOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := &memberLink{downlink: newDownlink(nil)}
		current.readTimer.start(current.readClock())
		time.Sleep(time.Second)
		for index, expectedIsOverdue := range []bool{false, false, true} {
			frame := &feedv1.Frame{Heartbeat: &feedv1.Heartbeat{}}
			current.addStatus(frame, &hubStatus{})
			require.Equal(t, expectedIsOverdue, frame.IsRequestOverdue, "heartbeat %d", index)
		}
	})
}
