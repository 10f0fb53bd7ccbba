package frontend

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/network/underlay"
)

const (
	// An iteration reads at most maxReadCount batches of readBatchSize datagrams.
	readBatchSize = 16
	maxReadCount  = 8
	// minReadInterval saves the system call in iterations that follow each other closely.
	minReadInterval = 500 * time.Microsecond
)

// datagramPort is the session address's UDP port. Its socket is in no epoll set, where each arriving receipt would wake
// a thread.
type datagramPort struct {
	socket *underlay.Socket
	reader *underlay.Reader

	lastSentAt   time.Duration
	drainedAt    time.Duration
	invalidCount atomic.Uint64
}

func openDatagramPort(address netip.AddrPort) (*datagramPort, error) {
	socket, err := underlay.Listen(address, underlay.Options{})
	return &datagramPort{socket: socket, reader: underlay.NewReader(readBatchSize)}, err
}

// receiveReceipts applies queued receipts, without blocking.
func (p *datagramPort) receiveReceipts(now time.Duration, loop *core.Loop) (isDrained bool, err error) {
	if now-p.drainedAt < minReadInterval {
		return true, nil
	}
	for range maxReadCount {
		datagrams, isDrained, err := p.reader.Read(p.socket)
		if err != nil {
			return true, fmt.Errorf("receive receipts on %s: %w", p.socket.Address(), err)
		}
		for _, datagram := range datagrams {
			if !loop.HandleDatagram(now, datagram.Data) {
				p.invalidCount.Add(1)
			}
		}
		if isDrained {
			p.drainedAt = now
			return true, nil
		}
	}
	return false, nil
}
