package raftnode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/network/wire"
)

// inboundStream is the connection on which one peer sends.
type inboundStream struct {
	conn *wire.Conn
	// done is closed after its last message has been posted.
	done    chan struct{}
	batches *batchMerger
}

// serveConnection handles an accepted connection until it or the engine ends.
func (e *engine) serveConnection(conn *wire.Conn) {
	if !e.beginTask() {
		return
	}
	defer e.tasks.Done()
	defer closeWhenDone(e.ctx, conn)()
	if err := e.handleInbound(conn); err != nil && e.ctx.Err() == nil {
		e.node.logger.Debug("inbound peer connection ended", "peer", conn.Peer.Name, "error", err)
	}
}

func (e *engine) handleInbound(conn *wire.Conn) error {
	hello, err := readHello(conn)
	if err != nil {
		return err
	}
	refusal := e.checkHello(conn, hello)
	// A refused peer gets the reply too: it may learn its removal or a new epoch.
	if err := e.writeHello(conn, e.newHello(hello.SenderId)); err != nil || refusal != nil {
		return errors.Join(refusal, err)
	}
	if hello.SnapshotOffer != nil {
		return e.receiveSnapshot(conn, hello.SnapshotOffer)
	}
	if hello.BackupShardIndex != nil {
		return e.serveBackup(conn, hello)
	}
	stream := &inboundStream{conn: conn, done: make(chan struct{})}
	stream.batches = &batchMerger{
		channel:   e.newCopyChannel(findMemberByID(e.getMembership(), hello.SenderId).GetPeerAddress(), hello.CopyKey),
		postBatch: func(batch *shardv1.Batch) error { return e.postBatch(hello.SenderId, batch) },
	}
	defer close(stream.done)
	defer stream.batches.close()
	e.replaceInboundStream(hello.SenderId, stream)
	stream.batches.open()
	e.post(e.startRejoinRounds)

	ctx, cancel := context.WithCancel(e.ctx)
	var statusWriter sync.WaitGroup
	defer statusWriter.Wait()
	defer cancel()
	defer conn.Close()
	statusWriter.Go(func() { e.writePeerStatus(ctx, conn, hello.SenderId) })
	return e.readBatches(conn, hello.SenderId, stream.batches)
}

// announceRemoval sends the membership to a revoked peer that is not in it, which then stops answering as a member.
// It uses nothing that the peer sends.
func (n *Node) announceRemoval(_ context.Context, conn *wire.Conn) {
	cluster := replaceEpochPayloads(n.cluster.Load(), nil) // They can hold packet keys.
	hello := new(shardv1.Hello)
	if findMemberByName(cluster.Membership, conn.Peer.Name) == nil && conn.ReadMessageWithTimeout(hello, peerTimeout) == nil {
		// The peer dials again if this is lost.
		_ = conn.WriteMessageWithTimeout(&shardv1.Hello{Cluster: cluster}, peerTimeout)
	}
}

// replaceInboundStream ends the sender's previous stream, which keeps its messages in order.
func (e *engine) replaceInboundStream(senderID uint64, stream *inboundStream) {
	e.mutex.Lock()
	previous := e.inboundStreams[senderID]
	e.inboundStreams[senderID] = stream
	e.mutex.Unlock()
	if previous != nil {
		previous.conn.Close()
		<-previous.done
	}
}

func (e *engine) startRejoinRounds() {
	for g := range e.listGroups() {
		g.startRejoinRound()
	}
}

// writePeerStatus closes conn when a write fails or the peer is no longer a member.
func (e *engine) writePeerStatus(ctx context.Context, conn *wire.Conn, peerID uint64) {
	defer conn.Close()
	ticker := time.NewTicker(peerStatusInterval)
	defer ticker.Stop()
	for findMemberByID(e.getMembership(), peerID) != nil {
		if conn.WriteMessageWithTimeout(&shardv1.PeerStatus{IsReady: e.isReady.Load()}, peerTimeout) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// readBatches needs no backpressure: the sender's limits on unacknowledged
// appends and pending proposals bound what it can have in the event queue.
func (e *engine) readBatches(conn *wire.Conn, senderID uint64, batches *batchMerger) error {
	if err := conn.SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	for number := uint64(0); ; number++ {
		batch, err := e.readBatch(conn, senderID)
		if err != nil {
			return err
		}
		delayAcknowledgements(conn)
		if err := batches.addOriginal(number, batch); err != nil {
			return err
		}
	}
}

func (e *engine) postBatch(senderID uint64, batch *shardv1.Batch) (err error) {
	messages := make([]peerMessage, len(batch.Envelopes))
	for i, envelope := range batch.Envelopes {
		if messages[i], err = e.decodeEnvelope(envelope); err != nil {
			return err
		}
	}
	arrivalTime := time.Now()
	e.post(func() {
		for _, message := range messages {
			e.receive(senderID, message, arrivalTime)
		}
	})
	return nil
}

// delayAcknowledgements makes TCP acknowledge every second segment instead of each
// one, as it does on a connection that carries no replies. The kernel resets the option.
func delayAcknowledgements(conn *wire.Conn) {
	// A failure costs only packets.
	controlSocket(conn, func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
}

// readBatch returns the next batch, which it reassembles if it is fragmented.
func (e *engine) readBatch(conn *wire.Conn, senderID uint64) (*shardv1.Batch, error) {
	var fragments [][]byte
	for len(fragments)*fragmentSize < maxBatchSize {
		batch := new(shardv1.Batch)
		if err := conn.ReadMessage(batch); err != nil || batch.Fragment == nil {
			return batch, err
		}
		e.post(func() {
			if p := e.peers[senderID]; p != nil {
				p.isSendingFragments = true
			}
		})
		fragments = append(fragments, batch.Fragment)
		if batch.IsLastFragment {
			whole := new(shardv1.Batch)
			return whole, whole.UnmarshalVT(bytes.Join(fragments, nil))
		}
	}
	return nil, fmt.Errorf("fragmented batch exceeds the limit of %d bytes", maxBatchSize)
}
