package gateway

import (
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"time"

	"fathom.example/fathom/internal/base/notify"
)

// feedWatchdog tells systemd that every worker makes progress, if the unit has WatchdogSec. The routes of a paused or stuck
// gateway stay announced, and only the end of its process removes them.
func (d *Datapath) feedWatchdog(ctx context.Context) error {
	microseconds, _ := strconv.Atoi(os.Getenv("WATCHDOG_USEC"))
	if microseconds <= 0 {
		return nil
	}
	socket, err := net.Dial("unixgram", os.Getenv("NOTIFY_SOCKET"))
	if err != nil {
		return fmt.Errorf("NOTIFY_SOCKET: %w", err)
	}
	defer socket.Close()
	const checksPerTimeout = 8
	passCounts := make([]uint64, len(d.workers))
	for notify.Sleep(ctx, time.Duration(microseconds)*time.Microsecond/checksPerTimeout) == nil {
		hasProgress := true
		for index, w := range d.workers {
			previous := passCounts[index]
			passCounts[index] = w.passCount.Load()
			hasProgress = hasProgress && passCounts[index] != previous
			w.poller.Wake()
		}
		if hasProgress {
			_, _ = socket.Write([]byte("WATCHDOG=1")) // systemd treats a lost message like a missing one.
		}
	}
	return nil
}
