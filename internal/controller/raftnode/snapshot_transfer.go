package raftnode

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
	"fathom.example/fathom/internal/network/wire"
)

const (
	snapshotChunkSize = 32 << 10
	// snapshotStallTimeout bounds the transfer of one chunk, and the final fsync.
	snapshotStallTimeout = 10 * time.Second
)

// sendSnapshot transfers the file of a MsgSnap on its own connection, so that it
// does not delay the appends and heartbeats of other shards.
func (g *group) sendSnapshot(message *raftpb.Message) {
	e := g.engine
	state := &g.snapshots
	recipientID := message.GetTo()
	if state.isSendingTo[recipientID] {
		return
	}
	snapshot := new(shardv1.Snapshot)
	p := e.peers[getMemberID(recipientID)]
	mustSucceed(snapshot.UnmarshalVT(message.Snapshot.Data))
	// The library refuses a snapshot whose configuration lacks its recipient.
	isUsable := isInConfiguration(snapshot.State.Configuration, recipientID)
	state.isRequested = state.isRequested || !isUsable && e.snapshotWriter != g
	if !isUsable || p == nil || p.stream == nil {
		g.raft.ReportSnapshot(recipientID, raft.SnapshotFailure)
		return
	}
	state.isSendingTo[recipientID] = true
	offer := peerMessage{shardIndex: g.index, raftMessage: message}.encode()
	e.tasks.Go(func() {
		status := raft.SnapshotFinish
		if err := e.transferSnapshot(p.member, offer, snapshot.File); err != nil {
			status = raft.SnapshotFailure
			g.logger.Warn("snapshot transfer failed", "peer", p.member.Name, "error", err)
			if errors.Is(err, storage.ErrCorrupt) {
				e.stop(err)
			}
		}
		e.post(func() {
			delete(state.isSendingTo, recipientID)
			g.isDirty = true
			g.raft.ReportSnapshot(recipientID, status)
		})
	})
}

func (e *engine) transferSnapshot(recipient Member, offer *shardv1.Envelope, file *shardv1.SnapshotFile) error {
	hello := e.newHello(recipient.ID)
	hello.SnapshotOffer = offer
	conn, closeConn, err := e.dialMember(e.ctx, recipient, hello)
	if err != nil {
		return err
	}
	defer closeConn()
	if err := e.store.CopySnapshot(file, chunkWriter{conn}); err != nil {
		return err
	}
	return conn.ReadMessageWithTimeout(new(shardv1.PeerStatus), snapshotStallTimeout)
}

// receiveSnapshot stores the offered file, and then passes the MsgSnap to Raft.
func (e *engine) receiveSnapshot(conn *wire.Conn, offer *shardv1.Envelope) error {
	message, err := e.decodeEnvelope(offer)
	if err != nil {
		return err
	}
	snapshot := new(shardv1.Snapshot)
	err = snapshot.UnmarshalVT(message.raftMessage.GetSnapshot().GetData())
	if err != nil || snapshot.File == nil || snapshot.GetState().GetConfiguration() == nil {
		return fmt.Errorf("invalid snapshot offer for shard %d", offer.ShardIndex)
	}
	snapshot.File, err = e.store.ImportSnapshot(snapshot.File, &chunkReader{conn: conn})
	if err != nil {
		return err
	}
	message.raftMessage.Snapshot = newRaftSnapshot(snapshot)
	e.post(func() {
		g := e.findGroup(message.shardIndex)
		if g == nil {
			e.tasks.Go(func() { e.store.RemoveSnapshot(snapshot.File) })
			return
		}
		g.stepPeerMessage(message.raftMessage)
		g.processReady()
		if g.snapshots.current.GetFile().GetName() != snapshot.File.Name {
			g.removeSnapshotFile(snapshot)
		}
	})
	return conn.WriteMessageWithTimeout(new(shardv1.PeerStatus), snapshotStallTimeout)
}

// chunkWriter sends what is written to it as SnapshotChunk messages.
type chunkWriter struct{ conn *wire.Conn }

func (w chunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, snapshotChunkSize) {
		if err := w.conn.WriteMessageWithTimeout(&shardv1.SnapshotChunk{Data: chunk}, snapshotStallTimeout); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// chunkReader returns the content of SnapshotChunk messages.
type chunkReader struct {
	conn      *wire.Conn
	remaining []byte
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	if len(r.remaining) == 0 {
		chunk := new(shardv1.SnapshotChunk)
		if err := r.conn.ReadMessageWithTimeout(chunk, snapshotStallTimeout); err != nil {
			return 0, err
		}
		r.remaining = chunk.Data
	}
	count := copy(buffer, r.remaining)
	r.remaining = r.remaining[count:]
	return count, nil
}
