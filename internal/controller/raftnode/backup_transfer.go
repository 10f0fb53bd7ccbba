package raftnode

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/network/wire"
)

// stagingTimeout bounds the time that another member takes to encode one shard for a backup.
const stagingTimeout = time.Minute

// stageFunc writes a captured state to a file, which the caller removes.
type stageFunc func() (*shardv1.Snapshot, error)

// remoteStagingError is the failure of a stageFunc of another member.
type remoteStagingError struct {
	error
	memberID uint64
}

// captureShards captures all shards at once, and then the system shard, which therefore lacks nothing that the others
// refer to unless it has deleted that meanwhile. The captures are valid until ctx ends.
func (e *engine) captureShards(ctx context.Context, excludedIDs []uint64) (captures []stageFunc, err error) {
	captures = make([]stageFunc, len(e.groups))
	var tasks errgroup.Group
	for shardIndex := systemShard + 1; shardIndex < len(captures); shardIndex++ {
		tasks.Go(func() (err error) {
			captures[shardIndex], err = e.captureShard(ctx, shardIndex, excludedIDs)
			return err
		})
	}
	if err = tasks.Wait(); err == nil {
		captures[systemShard], err = e.captureLocalShard(ctx, systemShard)
	}
	return captures, err
}

func (e *engine) captureShard(ctx context.Context, shardIndex int, excludedIDs []uint64) (stageFunc, error) {
	stage, err := e.captureLocalShard(ctx, shardIndex)
	if err != nil {
		err = e.node.tryRemoteReplicas(shardIndex, func(_ *engine, member Member) error {
			if slices.Contains(excludedIDs, member.ID) {
				return newUnavailableError("%s has failed to send a snapshot", member.Name)
			}
			stage, err = e.captureRemoteShard(ctx, shardIndex, member)
			return err
		})
	}
	if err != nil {
		return nil, fmt.Errorf("back up shard %d: %w", shardIndex, err)
	}
	return stage, nil
}

// captureLocalShard captures the state after a ReadBarrier.
func (e *engine) captureLocalShard(ctx context.Context, shardIndex int) (stageFunc, error) {
	g, err := e.node.getGroup(shardIndex)
	if err != nil {
		return nil, err
	}
	if g.engine != e || !g.replica.getStatus().IsServing {
		return nil, g.replica.newUnavailableError()
	}
	if delay := e.syncTimer.getDelay(time.Now()); delay > maxReliableDelay && e.node.view.Load().members[e.selfID].isImpaired {
		return nil, newUnavailableError("the disk of %s takes %s for an fsync", e.node.name, delay.Round(time.Millisecond))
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
	return func() (_ *shardv1.Snapshot, err error) {
		captured.snapshot.File, err = e.store.CreateSnapshot(captured.encode)
		return captured.snapshot, err
	}, nil
}

// captureRemoteShard is captureLocalShard on another member. Its result also transfers the file.
func (e *engine) captureRemoteShard(ctx context.Context, shardIndex int, member Member) (stageFunc, error) {
	hello := e.newHello(member.ID)
	hello.BackupShardIndex = new(uint32(shardIndex))
	hello.RequestsCaptureNotice = true
	conn, closeConn, err := e.dialMember(ctx, member, hello)
	if err != nil {
		return nil, fmt.Errorf("%w: connect to %s: %w", ErrUnavailable, member.Name, err)
	}
	snapshot := new(shardv1.Snapshot)
	if err := conn.ReadMessageWithTimeout(snapshot, stagingTimeout); err != nil {
		closeConn()
		return nil, fmt.Errorf("%w: receive a snapshot from %s: %w", ErrUnavailable, member.Name, err)
	}
	return func() (_ *shardv1.Snapshot, err error) {
		defer closeConn()
		defer func() {
			if err != nil {
				err = &remoteStagingError{fmt.Errorf("receive a snapshot from %s: %w", member.Name, err), member.ID}
			}
		}()
		if err := conn.WriteMessageWithTimeout(new(shardv1.PeerStatus), snapshotStallTimeout); err != nil {
			return nil, err
		}
		if err := conn.ReadMessageWithTimeout(snapshot, stagingTimeout); err != nil {
			return nil, err
		}
		snapshot.File, err = e.store.ImportSnapshot(snapshot.File, &chunkReader{conn: conn})
		return snapshot, err
	}, nil
}

// serveBackup answers captureRemoteShard.
func (e *engine) serveBackup(conn *wire.Conn, hello *shardv1.Hello) error {
	stage, err := e.captureLocalShard(e.ctx, int(hello.GetBackupShardIndex()))
	if err != nil {
		return err
	}
	if err := conn.WriteMessageWithTimeout(new(shardv1.Snapshot), snapshotStallTimeout); err != nil {
		return err
	}
	if err := conn.ReadMessageWithTimeout(new(shardv1.PeerStatus), time.Duration(len(e.groups))*stagingTimeout); err != nil {
		return err
	}
	snapshot, err := stage()
	if err != nil {
		return err
	}
	defer e.store.RemoveSnapshot(snapshot.File)
	if err := conn.WriteMessageWithTimeout(snapshot, snapshotStallTimeout); err != nil {
		return err
	}
	return e.store.CopySnapshot(snapshot.File, chunkWriter{conn})
}
