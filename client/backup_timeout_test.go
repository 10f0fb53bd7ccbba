package client

import (
	"io"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
)

func TestFurtherBackupCallsShareTheTimeout(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t)
	cluster.client.timeout = 4 * time.Second
	// The fourth attempt ends after a further call has started.
	service := &lateRefusalService{delay: 1200 * time.Millisecond}
	cluster.servers[0].Config.Handler.(*http.ServeMux).Handle(fathomv1connect.NewClusterServiceHandler(service))
	startTime := time.Now()
	_, err := cluster.client.DownloadBackup(t.Context(), io.Discard)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.Less(t, time.Since(startTime), 2*cluster.client.timeout)
}
