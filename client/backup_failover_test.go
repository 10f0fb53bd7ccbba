package client

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
)

// stalledBackupService never answers on the controller that is asked first. The others are unavailable until availableAt.
type stalledBackupService struct {
	backupService
	stalledServer atomic.Pointer[http.Server]
	availableAt   time.Time
}

func (s *stalledBackupService) Backup(
	ctx context.Context, request *fathomv1.BackupRequest, stream *connect.ServerStream[fathomv1.BackupResponse],
) error {
	server := ctx.Value(http.ServerContextKey).(*http.Server)
	s.stalledServer.CompareAndSwap(nil, server)
	if s.stalledServer.Load() == server {
		<-ctx.Done()
		return ctx.Err()
	}
	if time.Now().Before(s.availableAt) {
		return connect.NewError(connect.CodeUnavailable, io.ErrNoProgress)
	}
	return s.backupService.Backup(ctx, request, stream)
}

func TestBackupBesideAStalledControllerOutlastsAnOutageOfTheOthers(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.client.timeout = 200 * time.Millisecond
	service := &stalledBackupService{availableAt: time.Now().Add(minAttemptDuration + time.Second)}
	cluster.servers[0].Config.Handler.(*http.ServeMux).Handle(fathomv1connect.NewClusterServiceHandler(service))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	byteCount, err := cluster.client.DownloadBackup(ctx, io.Discard)
	require.NoError(t, err)
	require.Positive(t, byteCount)
}

// lateRefusalService is unavailable, and says so after delay.
type lateRefusalService struct {
	backupService
	delay time.Duration
}

func (s *lateRefusalService) Backup(context.Context, *fathomv1.BackupRequest, *connect.ServerStream[fathomv1.BackupResponse]) error {
	time.Sleep(s.delay)
	return connect.NewError(connect.CodeUnavailable, io.ErrNoProgress)
}

func TestBackupFailsIfOverlappingCallsAreAllUnavailable(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.client.timeout = 100 * time.Millisecond
	service := &lateRefusalService{delay: 2 * (cluster.client.timeout + minAttemptDuration)}
	cluster.servers[0].Config.Handler.(*http.ServeMux).Handle(fathomv1connect.NewClusterServiceHandler(service))
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	_, err := cluster.client.DownloadBackup(ctx, io.Discard)
	require.NoError(t, ctx.Err())
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}
