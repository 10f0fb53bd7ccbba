package conntrack_test

import (
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/agent/store"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func readLiveHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkTrackStream delivers single segments with new data, each of which changes the saved numbers.
func BenchmarkTrackStream(b *testing.B) {
	file := store.OpenConnectionFile(b.TempDir(), slog.Default())
	defer file.Close()
	table := conntrack.NewTable(owner, conntrack.DefaultLimit, file.GetHost(1))
	var info packet.Info
	require.NoError(b, info.Parse(buildTCPOut(packet.TCPAck)))
	table.TrackOutbound(time.Second, 1, &info, nil)
	require.NoError(b, info.Parse(packet.AppendTCP(nil, remote, local, packet.TCPAck, make([]byte, 100))))
	header := geneve.Header{Source: geneve.Binding{PortID: peerID}}
	for ; b.Loop(); info.TCPSequence += 100 {
		table.TrackInbound(time.Second, &info, &header)
	}
}

// BenchmarkTrackInbound delivers packets of a number of connections in scattered order. In "flood" nearly every packet evicts an entry.
func BenchmarkTrackInbound(b *testing.B) {
	for name, connectionCount := range map[string]uint32{"few": 4, "full": conntrack.DefaultLimit, "flood": 1 << 30} {
		b.Run(name, func(b *testing.B) {
			var info packet.Info
			require.NoError(b, info.Parse(buildTCPIn(packet.TCPAck)))
			file := store.OpenConnectionFile(b.TempDir(), slog.Default())
			defer file.Close()
			heapBytes := readLiveHeapBytes()
			table := conntrack.NewTable(owner, conntrack.DefaultLimit, file.GetHost(1))
			header := geneve.Header{Source: geneve.Binding{PortID: peerID}}
			for index := uint32(0); b.Loop(); index++ {
				connection := index * 0x9e3779b1 % connectionCount
				info.SourcePort, info.DestinationPort = uint16(connection), uint16(connection>>16)
				table.TrackInbound(time.Second, &info, &header)
			}
			if table.Len() == conntrack.DefaultLimit {
				b.ReportMetric((readLiveHeapBytes()-heapBytes)/float64(table.Len()), "bytes/entry")
			}
		})
	}
}
