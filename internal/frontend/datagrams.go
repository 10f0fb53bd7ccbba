package frontend

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/net/bpf"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/session/sessiondatagram"
)

const (
	// An iteration reads at most maxReadCount batches of readBatchSize reports.
	readBatchSize = 16
	maxReadCount  = 8
	// minReadInterval saves the system call in iterations that follow each other closely.
	minReadInterval = 500 * time.Microsecond
)

// datagramPort is one loop's share of the session address's UDP port. Its socket is in no epoll set, where each
// arriving report would wake a thread.
type datagramPort struct {
	socket *underlay.Socket
	reader *underlay.Reader
	writer *underlay.Writer
	report sessionv1.Report

	lastSentAt   time.Duration
	drainedAt    time.Duration
	invalidCount atomic.Uint64
}

// openDatagramPorts binds a socket for each loop to address, and has the kernel pass each report to its host's loop.
// The caller closes the returned ports, also after an error.
func openDatagramPorts(address netip.AddrPort, loopCount int) (ports []*datagramPort, err error) {
	for range loopCount {
		socket, err := underlay.Listen(address, underlay.Options{ReusePort: true})
		if err != nil {
			return ports, err
		}
		ports = append(ports, &datagramPort{
			socket: socket, reader: underlay.NewReader(readBatchSize), writer: underlay.NewWriter(),
		})
	}
	// This computes core.Frontend.GetLoopIndex.
	return ports, ports[0].socket.AttachSocketSelector([]bpf.Instruction{
		bpf.LoadAbsolute{Off: sessiondatagram.HostCounterOffset, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: uint32(loopCount)},
		bpf.RetA{},
	})
}

// queueUpdate adds the update of output to the next flush of the writer, and returns its size.
func (p *datagramPort) queueUpdate(now time.Duration, output core.Output) int {
	length := output.Message.Update.SizeVT() + sessiondatagram.Overhead
	datagram := p.writer.Allocate(p.socket, output.Session.GetAddress(), length)
	output.Session.Transport.(*hostConnection).codec.Seal(datagram, output.Message.Update)
	p.lastSentAt = now
	return length
}

// receiveReports applies queued reports, without blocking.
func (p *datagramPort) receiveReports(
	now time.Duration, frontend *core.Frontend, loop *core.Loop,
) (isDrained bool, err error) {
	if now-p.drainedAt < minReadInterval {
		return true, nil
	}
	for range maxReadCount {
		datagrams, isDrained, err := p.reader.Read(p.socket)
		if err != nil {
			return true, fmt.Errorf("receive reports on %s: %w", p.socket.Address(), err)
		}
		for _, datagram := range datagrams {
			if session := p.openReport(datagram.Data, frontend, loop); session != nil {
				loop.HandleReport(now, session, &p.report)
			} else {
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

// openReport decodes datagram into p.report, and returns the open session of loop whose host sent it, or nil.
func (p *datagramPort) openReport(datagram []byte, frontend *core.Frontend, loop *core.Loop) *core.Session {
	hostID, isValid := sessiondatagram.ParseHeader(datagram, sessiondatagram.Host)
	if !isValid || frontend.GetLoop(hostID) != loop {
		return nil
	}
	session := frontend.FindOpenSession(hostID)
	p.report = sessionv1.Report{Versions: p.report.Versions[:0]}
	if session == nil || session.Transport.(*hostConnection).codec.Open(datagram, &p.report) != nil {
		return nil
	}
	return session
}
