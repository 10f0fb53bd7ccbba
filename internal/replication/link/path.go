package link

import (
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/replication/feed"
)

// pathTimeout is the time without a TCP acknowledgement after which the network path of a link is down.
const pathTimeout = 3 * feed.HeartbeatInterval

// pathMonitor tells a partition from a slow peer: the kernel of an overloaded
// or paused process still acknowledges segments. Any goroutine may call getStallDuration.
type pathMonitor struct {
	acknowledgedByteCount uint64
	// stalledPollCount counts the consecutive polls with unacknowledged segments and no progress.
	stalledPollCount atomic.Int64
}

// poll is called every feed.HeartbeatInterval, before the heartbeat is sent. It ignores a conn that is no TCP socket.
func (m *pathMonitor) poll(conn net.Conn) {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	// Control fails only for a closed socket, whose link is ending.
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			m.recordInfo(info)
		}
	})
}

func (m *pathMonitor) recordInfo(info *unix.TCPInfo) {
	if info.Unacked > 0 && info.Bytes_acked == m.acknowledgedByteCount {
		m.stalledPollCount.Add(1)
	} else {
		m.stalledPollCount.Store(0)
	}
	m.acknowledgedByteCount = info.Bytes_acked
}

func (m *pathMonitor) getStallDuration() time.Duration {
	return time.Duration(m.stalledPollCount.Load()) * feed.HeartbeatInterval
}
