//go:build !race

// The race detector enlarges stack frames.

package frontend

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/wire"
)

func readStackBytes() int {
	runtime.GC() // It frees the stacks of ended goroutines.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.StackInuse)
}

// Stacks double in size, so a few more bytes in one frame can cost 4 KiB for each of a frontend's connections.
func TestConnectionNeedsAStackOf4KiB(t *testing.T) {
	const connectionCount = 400
	controller := startController(t)
	frontend := controller.startFrontend("frontend-1")
	credentials := authtest.IssueCredentials(t, controller.authority, auth.RoleHost, strconv.FormatUint(controller.hostID, 10))
	endpoint := wire.NewEndpoint(credentials, wire.Protocol{Name: sessionv1.ProtocolName, MaxFrameSize: sessionv1.MaxFrameSize}, auth.RoleFrontend)
	initialBytes := readStackBytes()
	for range connectionCount {
		conn, err := endpoint.Dial(t.Context(), frontend.Info.Address)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		require.NoError(t, conn.WriteMessage(&sessionv1.HostMessage{IsProbe: true, PrimaryAddress: "127.0.0.1:1"}))
		for range 2 {
			var message sessionv1.FrontendMessage
			require.NoError(t, conn.ReadMessageWithTimeout(&message, testTimeout))
			require.NotNil(t, message.Greeting)
		}
	}
	require.Less(t, (readStackBytes()-initialBytes)/connectionCount, 6<<10, "stack bytes per connection")
}
