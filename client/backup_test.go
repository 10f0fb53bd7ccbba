package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
)

// backupService fails its first failureCount calls.
type backupService struct {
	fathomv1connect.UnimplementedClusterServiceHandler
	failureCount atomic.Int64
	// blocksNextCall makes one call wait until it is canceled.
	blocksNextCall atomic.Bool
}

func (s *backupService) Backup(
	ctx context.Context, _ *fathomv1.BackupRequest, stream *connect.ServerStream[fathomv1.BackupResponse],
) error {
	if s.blocksNextCall.Swap(false) {
		<-ctx.Done()
		return ctx.Err()
	}
	if s.failureCount.Add(-1) >= 0 {
		return connect.NewError(connect.CodeInternal, errors.New("no space left on device"))
	}
	return stream.Send(&fathomv1.BackupResponse{Data: []byte("backup")})
}

func startBackupCluster(t *testing.T) (*fakeCluster, *backupService) {
	cluster, service := startFakeCluster(t), &backupService{}
	// The servers share their handler.
	cluster.servers[0].Config.Handler.(*http.ServeMux).Handle(fathomv1connect.NewClusterServiceHandler(service))
	return cluster, service
}

func TestBackupTriesEachControllerAfterAnInternalError(t *testing.T) {
	cluster, service := startBackupCluster(t)
	var output strings.Builder
	service.failureCount.Store(1)
	_, err := cluster.client.DownloadBackup(t.Context(), &output)
	require.NoError(t, err)
	require.Equal(t, "backup", output.String())

	service.failureCount.Store(int64(len(cluster.servers)))
	_, err = cluster.client.DownloadBackup(t.Context(), &output)
	require.ErrorContains(t, err, "no space")
}

func TestBackupAsksAnotherControllerAfterTheTimeout(t *testing.T) {
	cluster, service := startBackupCluster(t)
	cluster.client.timeout = 200 * time.Millisecond
	service.blocksNextCall.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var output strings.Builder
	_, err := cluster.client.DownloadBackup(ctx, &output)
	require.NoError(t, err)
	require.Equal(t, "backup", output.String())
}
