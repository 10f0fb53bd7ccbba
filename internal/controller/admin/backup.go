package admin

import (
	"bufio"
	"context"
	"sync"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
)

const (
	backupChunkSize = 1 << 20
	// maxConcurrentBackups applies to each controller. A backup encodes the whole state.
	maxConcurrentBackups = 4
)

// backupWriter sends each write as messages of at most backupChunkSize.
type backupWriter struct {
	stream *connect.ServerStream[fathomv1.BackupResponse]
	// recordBackup writes the audit line at its first call. No data may leave without it.
	recordBackup func() error
}

func (w backupWriter) Write(data []byte) (written int, err error) {
	err = w.recordBackup()
	for written < len(data) && err == nil {
		chunk := data[written:min(written+backupChunkSize, len(data))]
		if err = w.stream.Send(&fathomv1.BackupResponse{Data: chunk}); err == nil {
			written += len(chunk)
		}
	}
	return written, err
}

// Backup implements ClusterService.
func (s *Cluster) Backup(
	ctx context.Context, request *fathomv1.BackupRequest, stream *connect.ServerStream[fathomv1.BackupResponse],
) error {
	if !s.backupSlots.TryAcquire(1) {
		return apierror.New(connect.CodeResourceExhausted, "the limit of %d concurrent backups is reached; retry later",
			maxConcurrentBackups)
	}
	defer s.backupSlots.Release(1)
	// A controller that has just lost its quorum fails here sooner than in the capture of the shards.
	if err := s.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return err
	}
	recordBackup := sync.OnceValue(func() error { return access.RecordAction(ctx, request) })
	output := bufio.NewWriterSize(backupWriter{stream, recordBackup}, backupChunkSize)
	if err := s.shards.Node.Backup(ctx, output); err != nil {
		return machine.ConvertError(err)
	}
	return output.Flush()
}
