package controller_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func readFrameOfType[Frame http2.Frame](t *testing.T, framer *http2.Framer) Frame {
	for {
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		if expected, isExpected := frame.(Frame); isExpected {
			return expected
		}
	}
}

func TestStoppingControllerSendsGoAway(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 1)
	config, err := client.LoadConfig(cluster.GetClientConfigPath())
	require.NoError(t, err)
	authorities := x509.NewCertPool()
	require.True(t, authorities.AppendCertsFromPEM([]byte(config.CACertificate)))
	conn, err := tls.Dial("tcp", config.Endpoints[0], &tls.Config{RootCAs: authorities, NextProtos: []string{"h2"}})
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(conn, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(conn, conn)
	require.NoError(t, framer.WriteSettings())
	require.NoError(t, framer.WritePing(false, [8]byte{}))
	readFrameOfType[*http2.PingFrame](t, framer)

	require.NoError(t, cluster.Stop(cluster.ListNames(inventory.Controller)...))
	require.Equal(t, http2.ErrCodeNo, readFrameOfType[*http2.GoAwayFrame](t, framer).ErrCode)
}
