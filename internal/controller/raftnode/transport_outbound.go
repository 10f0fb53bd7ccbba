package raftnode

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/wire"
)

const (
	redialDelay  = 50 * time.Millisecond
	fragmentSize = 128 << 10
	// maxBatchSize leaves room for the largest entry, which is the one that starts an epoch.
	maxBatchSize = maxEpochPayloadsSize + 4*MaxCommandSize
	// maxOutboundBytes bounds the messages that wait for one connection.
	maxOutboundBytes = 128 << 20
)

// peer is another member. Only the event loop uses its mutable fields.
type peer struct {
	member     Member
	stopDialer context.CancelFunc
	// stream is nil while there is no connection. lastError then says why.
	stream    *outboundStream
	lastError error
	// readyTime is when the peer became ready, or zero if it is not.
	readyTime time.Time
	health    peerHealth
	// isSendingFragments is set if a fragment has arrived since the last tick.
	isSendingFragments bool
	// pending holds messages until an iteration of the event loop ends with isFlushDue set.
	pending    []peerMessage
	isFlushDue bool
}

// outboundStream is the queue of one connection. Its messages end with it.
type outboundStream struct {
	messages    *queue[peerMessage]
	queuedBytes atomic.Int64
	copies      *copySender
}

// send returns false if message was certainly not sent.
func (e *engine) send(recipientID uint64, message peerMessage) bool {
	p := e.peers[recipientID]
	if p == nil || p.stream == nil || p.stream.queuedBytes.Load() > maxOutboundBytes {
		return false
	}
	p.isFlushDue = p.isFlushDue || !message.isDeferrable
	if last := len(p.pending) - 1; last >= 0 && message.supersedes(p.pending[last]) {
		p.pending[last] = message
		return true
	}
	p.stream.queuedBytes.Add(message.estimateSize())
	p.pending = append(p.pending, message)
	return true
}

func (p *peer) flush() {
	p.isFlushDue = false
	if len(p.pending) > 0 {
		p.stream.messages.push(p.pending...)
		clear(p.pending)
		p.pending = p.pending[:0]
	}
}

// updatePeers starts and stops dialers to match the membership.
func (e *engine) updatePeers() {
	membership := e.getMembership()
	for id, p := range e.peers {
		if findMemberByID(membership, id) == nil {
			p.stopDialer()
			delete(e.peers, id)
		}
	}
	for _, member := range membership.Members {
		if e.selfID != 0 && member.Id != e.selfID && e.peers[member.Id] == nil {
			ctx, cancel := context.WithCancel(e.ctx)
			p := &peer{member: convertMember(member), stopDialer: cancel}
			e.peers[member.Id] = p
			e.tasks.Go(func() { e.runDialer(ctx, p) })
		}
	}
}

func (e *engine) runDialer(ctx context.Context, p *peer) {
	for ctx.Err() == nil {
		err := e.runOutboundStream(ctx, p)
		e.post(func() { e.setStream(p, nil, err) })
		_ = notify.Sleep(ctx, redialDelay) // The loop checks ctx.
	}
}

func (e *engine) runOutboundStream(ctx context.Context, p *peer) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		hello := e.newHello(p.member.ID)
		hello.CopyKey = newCopyKey()
		conn, closeConn, err := e.dialMember(ctx, p.member, hello)
		if err != nil {
			return err
		}
		copies := newCopySender(conn, e.newCopyChannel(p.member.PeerAddress, hello.CopyKey))
		stream := &outboundStream{messages: newQueue[peerMessage](), copies: copies}
		tasks.Go(func() error { return e.runCopySender(ctx, p.member.ID, copies) })
		e.post(func() { e.setStream(p, stream, nil) })
		tasks.Go(func() error { return stream.writeBatches(ctx, conn) })
		defer closeConn()
		return e.readPeerStatus(conn, p)
	})
	return tasks.Wait()
}

// setStream records that a connection was made, or ended with err.
func (e *engine) setStream(p *peer, stream *outboundStream, err error) {
	wasConnected := p.stream != nil
	p.flush()
	p.stream = stream
	p.lastError = err
	p.health.loss.totals = segmentCounts{}
	p.readyTime = time.Time{}
	if wasConnected && p.health.report != nil {
		p.health.report.LedShards = nil // The peer may restart before its next report.
	}
	if stream != nil {
		e.node.logger.Info("connected to peer", "peer", p.member.Name)
		for g := range e.listGroups() {
			g.pollRejoin()
		}
	} else if wasConnected && e.ctx.Err() == nil {
		e.node.logger.Warn("lost connection to peer", "peer", p.member.Name, "error", err)
		for g := range e.listGroups() {
			g.handlePeerLoss(p.member.ID)
		}
	}
}

// readPeerStatus returns when the connection fails or is silent for peerTimeout.
func (e *engine) readPeerStatus(conn *wire.Conn, p *peer) error {
	wasReady := false
	for {
		status := new(shardv1.PeerStatus)
		if err := conn.ReadMessageWithTimeout(status, peerTimeout); err != nil {
			return err
		}
		if status.IsReady != wasReady {
			wasReady = status.IsReady
			var readyTime time.Time
			if status.IsReady {
				readyTime = time.Now()
			}
			e.post(func() { p.readyTime = readyTime })
		}
	}
}

// writeBatches sends all queued messages in as few writes as their size allows.
func (s *outboundStream) writeBatches(ctx context.Context, conn *wire.Conn) error {
	defer s.messages.close()
	if err := conn.SetWriteDeadline(time.Time{}); err != nil {
		return err
	}
	var messages []peerMessage
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.messages.ready:
		}
		messages = s.messages.take(messages)
		for remaining := messages; len(remaining) > 0; {
			batch := new(shardv1.Batch)
			size := int64(0)
			for ; len(remaining) > 0 && size < maxAppendBytes; remaining = remaining[1:] {
				if report := remaining[0].envelope.GetNodeReport(); report != nil {
					report.SendQueueUs = time.Since(remaining[0].reportTime).Microseconds()
				}
				batch.Envelopes = append(batch.Envelopes, remaining[0].encode())
				size += remaining[0].estimateSize()
			}
			s.copies.addBatch(batch, size)
			if err := writeBatch(conn, batch); err != nil {
				return err
			}
			s.queuedBytes.Add(-size)
		}
	}
}

// writeBatch sends a large batch in fragments. Each shows the receiver that the
// sender is alive, although its heartbeats are queued behind the batch.
func writeBatch(conn *wire.Conn, batch *shardv1.Batch) error {
	if batch.SizeVT() <= fragmentSize {
		return conn.WriteMessage(batch)
	}
	remaining := mustEncode(batch.MarshalVT())
	for fragment := range slices.Chunk(remaining, fragmentSize) {
		remaining = remaining[len(fragment):]
		if err := conn.WriteMessage(&shardv1.Batch{
			Fragment:       fragment,
			IsLastFragment: len(remaining) == 0,
		}); err != nil {
			return err
		}
	}
	return nil
}

// describePeer names a member, with the reason if it is not connected.
func (e *engine) describePeer(id uint64) string {
	switch p := e.peers[id]; {
	case p == nil:
		return fmt.Sprintf("member ID %d", id)
	case p.lastError != nil:
		return fmt.Sprintf("%s (%v)", p.member.Name, p.lastError)
	default:
		return p.member.Name
	}
}
