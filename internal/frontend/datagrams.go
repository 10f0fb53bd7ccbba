package frontend

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/net/bpf"

	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	// An iteration reads at most maxReadCount batches of readBatchSize datagrams.
	readBatchSize = 16
	maxReadCount  = 8
	// minReadInterval saves the system call in iterations that follow each other closely.
	minReadInterval = 500 * time.Microsecond
)

// datagramPort is one loop's share of the session address's UDP port. Its socket is in no epoll set, where each arriving
// receipt would wake a thread.
type datagramPort struct {
	socket *underlay.Socket
	reader *underlay.Reader

	lastSentAt   time.Duration
	drainedAt    time.Duration
	invalidCount atomic.Uint64
}

// openDatagramPorts binds a socket for each loop to address, and has the kernel pass receipts to the loop that sent their
// tick. The caller closes the returned ports, also after an error.
func openDatagramPorts(address netip.AddrPort, loopCount int) (ports []*datagramPort, err error) {
	for range loopCount {
		socket, err := underlay.Listen(address, underlay.Options{ReusePort: true})
		if err != nil {
			return ports, err
		}
		ports = append(ports, &datagramPort{socket: socket, reader: underlay.NewReader(readBatchSize)})
	}
	return ports, ports[0].socket.AttachSocketSelector([]bpf.Instruction{
		bpf.LoadAbsolute{Off: sessiontick.SenderIndexOffset, Size: 1},
		bpf.RetA{},
	})
}

// receiveReceipts applies queued receipts without blocking, and adds the answers to link probes to output.
func (p *datagramPort) receiveReceipts(now time.Duration, loop *core.Loop, output *outputBatch) (isDrained bool, err error) {
	if now-p.drainedAt < minReadInterval {
		return true, nil
	}
	for range maxReadCount {
		datagrams, isDrained, err := p.reader.Read(p.socket)
		if err != nil {
			return true, fmt.Errorf("receive receipts on %s: %w", p.socket.Address(), err)
		}
		for _, datagram := range datagrams {
			if answer := sessiontick.BuildLinkAnswer(datagram.Data); answer != nil {
				output.datagrams.Write(p.socket, datagram.Source, answer) // It takes no capacity from ticks.
			} else if !loop.HandleDatagram(now, datagram.Data) {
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
