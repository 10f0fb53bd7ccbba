package underlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestOuterHeadersFollowTheDatagram(t *testing.T) {
	ring, err := geneve.NewKeyRing([]geneve.Key{{ID: 1, Secret: make([]byte, 16)}}, 1)
	require.NoError(t, err)
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		socket, err := Listen(netip.MustParseAddrPort(address), Options{})
		require.NoError(t, err)
		defer socket.Close()
		const datagramCount = 8 * geneve.SubpathCount
		writer := NewWriter()
		for index := range datagramCount {
			datagram := packet.AppendUDP(make([]byte, geneve.HeaderLength), socket.Address(), socket.Address(), nil)
			packet.SetECN(datagram[geneve.HeaderLength:], packet.ECN(index*4/datagramCount))
			new(geneve.Codec).Seal(ring, &geneve.Header{SubpathIndex: uint8(index % geneve.SubpathCount)}, datagram)
			writer.Write(socket, socket.Address(), datagram)
		}
		writer.Flush()

		reader := NewReader(DefaultBatchSize)
		indexesByPort := map[uint16]uint8{}
		deadline := time.Now().Add(time.Minute)
		for receivedCount := 0; receivedCount < datagramCount; {
			datagrams, _, err := reader.Read(socket)
			require.NoError(t, err)
			require.True(t, time.Now().Before(deadline), "received %d of %d datagrams", receivedCount, datagramCount)
			for _, datagram := range datagrams {
				expected := geneve.GetOuterFields(datagram.Data)
				require.Equal(t, expected.ECN, datagram.ECN)
				indexesByPort[datagram.Source.Port()] = expected.SourcePortIndex
				receivedCount++
			}
		}
		require.Len(t, indexesByPort, geneve.SubpathCount)
		require.Contains(t, indexesByPort, socket.Address().Port())
	}
}
