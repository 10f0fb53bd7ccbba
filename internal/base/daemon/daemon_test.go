package daemon

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMonitorServesHealthReadinessAndMetrics(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	monitor := NewMonitor()
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- monitor.Serve(ctx, listener) }()
	requireResponse := func(path string, expectedCode int, expectedText string) {
		response, err := http.Get("http://" + listener.Addr().String() + path)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expectedCode, response.StatusCode, path)
		require.Contains(t, string(body), expectedText)
	}
	requireResponse("/healthz", http.StatusOK, "ok")
	requireResponse("/readyz", http.StatusServiceUnavailable, "starting")
	monitor.SetReadinessCheck(func() error { return nil })
	requireResponse("/readyz", http.StatusOK, "ok")
	requireResponse("/metrics", http.StatusOK, "process_cpu_seconds_total")
	cancel()
	require.NoError(t, <-served)
}

func TestUnknownLogLevelIsRefused(t *testing.T) {
	require.ErrorContains(t, ConfigureLogging("verbose"), `log-level "verbose"`)
}
