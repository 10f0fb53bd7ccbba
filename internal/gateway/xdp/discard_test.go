package xdp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiscardedFramesAreNotSentAndCanBeReused(t *testing.T) {
	f := newFixture(t)
	f.resolveRouter()
	socket := f.device.Sockets[0]
	for range sendFrameCount {
		require.True(t, socket.Send(f.host.Address(), []byte("expired")))
	}
	socket.DiscardUnflushed()
	require.True(t, socket.Send(f.host.Address(), []byte("fresh")))
	socket.Flush()
	require.Equal(t, "fresh", string(f.receive(f.host)[0].Data))
}
