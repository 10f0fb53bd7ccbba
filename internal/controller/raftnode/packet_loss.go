package raftnode

// A connection that loses many packets gets copies of its batches, see transport_copies.go. A node whose connections all
// lose packets is impaired. See journal/decisions/lossy-controllers.md.

import (
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/wire"
)

const (
	// A connection is lossy for lossHoldTime after minLostCount of its recent segments, and minLossShare of them, were
	// lost. lossDecay is the time constant of those counts. Earlier polls weigh at most maxHistoryCount segments, because a
	// leader's many clean ones would hide the few that a lossy connection still sends.
	maxHistoryCount = 64
	minLostCount    = 1.5
	minLossShare    = 0.1
	lossDecay       = time.Second
	lossHoldTime    = 3 * time.Second
	// Copies are also sent for timeoutHoldTime after any retransmission timeout, which precedes that evidence.
	timeoutHoldTime = 500 * time.Millisecond
	// maxBridgedStall bounds the time for which copies keep a connection that delivers nothing. A new one recovers sooner.
	maxBridgedStall = 8 * time.Second
)

// segmentCounts are the totals of one connection. repeated excludes the segments that the peer has reported as
// duplicates, which a varying delay causes. It falls when such a report arrives.
type segmentCounts struct{ sent, repeated, delivered uint32 }

// lossMeter follows the retransmissions to one peer. Only the event loop uses it.
type lossMeter struct {
	// totals are those at updateTime.
	totals                            segmentCounts
	sentCount, lostCount              float64
	updateTime, lossTime, timeoutTime time.Time
	// unacknowledgedPollCount counts the consecutive polls at which segments were in flight, and none had been delivered.
	unacknowledgedPollCount int
}

// addSample counts retransmissions only once the peer has acknowledged something, so a dead peer is not lossy.
func (m *lossMeter) addSample(totals segmentCounts, now time.Time) {
	if totals.delivered == m.totals.delivered {
		return
	}
	factor := min(math.Exp(-float64(now.Sub(m.updateTime))/float64(lossDecay)), maxHistoryCount/max(1, m.sentCount))
	m.sentCount = m.sentCount*factor + float64(totals.sent-m.totals.sent)
	// All retransmissions during one outage count once.
	addedCount := min(int32(totals.repeated-m.totals.repeated), int32(totals.delivered-m.totals.delivered))
	m.lostCount = max(0, m.lostCount*factor+float64(addedCount))
	m.totals, m.updateTime = totals, now
	if m.lostCount >= max(minLostCount, minLossShare*m.sentCount) {
		m.lossTime = now
	}
}

func (m *lossMeter) isLossy(now time.Time) bool { return now.Sub(m.lossTime) < lossHoldTime }

// noteTimeout records that TCP is repeating a segment after a timeout. If the peer answers copies meanwhile, it is not dead.
func (m *lossMeter) noteTimeout(isAnswered bool, now time.Time) {
	m.timeoutTime = now
	if isAnswered && m.isLossy(now) {
		m.lossTime = now
	}
}

func (m *lossMeter) needsCopies(now time.Time) bool {
	return now.Sub(m.updateTime) < maxBridgedStall && (m.isLossy(now) || now.Sub(m.timeoutTime) < timeoutHoldTime)
}

// controlSocket calls control with the descriptor of conn, unless that is closed or has none.
func controlSocket(conn *wire.Conn, control func(descriptor int)) {
	if socket, ok := conn.NetConn().(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}

// measureLoss updates each peer's lossMeter, and starts or stops the copies to it.
func (e *engine) measureLoss(now time.Time) {
	for _, p := range e.peers {
		if p.stream == nil {
			continue
		}
		loss, copies := &p.health.loss, p.stream.copies
		controlSocket(copies.conn, func(descriptor int) {
			if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				if loss.unacknowledgedPollCount++; info.Unacked == 0 || info.Delivered != loss.totals.delivered {
					loss.unacknowledgedPollCount = 0
				}
				loss.addSample(segmentCounts{info.Data_segs_out, info.Total_retrans - info.Dsack_dups, info.Delivered}, now)
				if info.Retransmits > 0 {
					loss.noteTimeout(copies.takeAnswered(), now)
				}
			}
		})
		copies.setEnabled(loss.needsCopies(now))
	}
	e.health.isLossy = e.losesPacketsToAllPeers(now)
}

func (e *engine) losesPacketsToAllPeers(now time.Time) bool {
	lossyCount, cleanCount := 0, 0
	for _, p := range e.peers {
		if p.stream == nil {
			continue
		}
		if loss := &p.health.loss; loss.isLossy(now) {
			lossyCount++
		} else if !loss.needsCopies(now) && now.Sub(p.health.echoTime) < e.node.config.ElectionTimeout/2 {
			// Copies keep the echoes of a stalled connection recent, and its losses count only once it delivers again.
			cleanCount++
		}
	}
	return lossyCount > 1 && cleanCount == 0
}
