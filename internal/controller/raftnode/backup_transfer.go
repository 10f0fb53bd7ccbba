package raftnode

import (
	"context"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/network/wire"
)

// stagingTimeout bounds the time that another member takes to encode one shard for a backup.
const stagingTimeout = time.Minute

// writeShardBackup stages the snapshot in a file, because its size and checksum come first. A slow output then retains
// no captured state in memory, and a transfer that fails can be repeated from another replica.
func (e *engine) writeShardBackup(ctx context.Context, shardIndex int, output io.Writer) error {
	snapshot, err := e.stageLocalSnapshot(ctx, shardIndex)
	if err != nil {
		err = e.node.tryRemoteReplicas(shardIndex, func(_ *engine, member Member) error {
			snapshot, err = e.stageRemoteSnapshot(ctx, shardIndex, member)
			return err
		})
	}
	if err != nil {
		return err
	}
	defer e.store.RemoveSnapshot(snapshot.File)
	if _, err := protodelim.MarshalTo(output, snapshot); err != nil {
		return err
	}
	return e.store.CopySnapshot(snapshot.File, output)
}

// stageLocalSnapshot writes the state after a ReadBarrier to a file, which the caller removes.
func (e *engine) stageLocalSnapshot(ctx context.Context, shardIndex int) (*shardv1.Snapshot, error) {
	g, err := e.node.getGroup(shardIndex)
	if err != nil {
		return nil, err
	}
	if g.engine != e || !g.replica.getStatus().IsServing {
		return nil, g.replica.newUnavailableError()
	}
	if _, err := e.node.ReadBarrier(ctx, shardIndex); err != nil {
		return nil, err
	}
	captures := make(chan capturedSnapshot, 1)
	e.post(func() { g.captureSnapshot(func(captured capturedSnapshot) { captures <- captured }) })
	var captured capturedSnapshot
	select {
	case captured = <-captures:
	case <-g.ctx.Done():
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if captured.encode == nil {
		return nil, newUnavailableError("the replica is stopping or catching up")
	}
	captured.snapshot.File, err = e.store.CreateSnapshot(captured.encode)
	return captured.snapshot, err
}

// stageRemoteSnapshot is stageLocalSnapshot on another member, followed by a transfer of the file.
func (e *engine) stageRemoteSnapshot(ctx context.Context, shardIndex int, member Member) (*shardv1.Snapshot, error) {
	hello := e.newHello(member.ID)
	hello.BackupShardIndex = new(uint32(shardIndex))
	conn, closeConn, err := e.dialMember(ctx, member, hello)
	if err != nil {
		return nil, err
	}
	defer closeConn()
	snapshot := new(shardv1.Snapshot)
	if err := conn.ReadMessageWithTimeout(snapshot, stagingTimeout); err != nil {
		return nil, fmt.Errorf("%w: receive a snapshot from %s: %w", ErrUnavailable, member.Name, err)
	}
	snapshot.File, err = e.store.ImportSnapshot(snapshot.File, &chunkReader{conn: conn})
	return snapshot, err
}

// serveBackup answers stageRemoteSnapshot.
func (e *engine) serveBackup(conn *wire.Conn, shardIndex int) error {
	snapshot, err := e.stageLocalSnapshot(e.ctx, shardIndex)
	if err != nil {
		return err
	}
	defer e.store.RemoveSnapshot(snapshot.File)
	if err := conn.WriteMessageWithTimeout(snapshot, snapshotStallTimeout); err != nil {
		return err
	}
	return e.store.CopySnapshot(snapshot.File, chunkWriter{conn})
}
