package underlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
)

func TestMessageHoldsTheDatagramsOfOnePort(t *testing.T) {
	ring, err := geneve.NewKeyRing([]geneve.Key{{ID: 1, Secret: make([]byte, 16)}}, 1)
	require.NoError(t, err)
	socket := listenOnLoopback(t, Options{})
	poller := newTestPoller(t, socket)
	writer := NewWriter()
	for _, portID := range []uint64{1, 1, 2} {
		header := geneve.Header{Destination: geneve.Binding{PortID: portID}}
		new(geneve.Codec).Seal(ring, &header, writer.Allocate(socket, socket.Address(), geneve.HeaderLength+20))
	}
	writer.Flush()
	_, err = poller.Wait(time.Now().Add(testTimeout))
	require.NoError(t, err)
	firstMessage, _, err := NewReader(1).Read(socket)
	require.NoError(t, err)
	require.Equal(t, 2, len(firstMessage))
}
