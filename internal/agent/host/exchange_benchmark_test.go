package host_test

import (
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/session/sessiondatagram"
)

const (
	exchangeHostCount    = 4000
	exchangePortsPerHost = 10
	exchangeInterval     = 200 * time.Millisecond
)

// exchangePeer is a host as the sender of version updates sees it.
type exchangePeer struct {
	address netip.AddrPort
	codec   *sessiondatagram.Codec
}

func newExchangePeer(b *testing.B, hostID uint64, address netip.AddrPort) exchangePeer {
	codec, err := sessiondatagram.NewCodec(datagramKey, hostID, sessiondatagram.Frontend)
	require.NoError(b, err)
	return exchangePeer{address, codec}
}

// BenchmarkVersionExchange measures the CPU time of one version update with its fsync and its report, in a process in
// which each of 4,000 hosts gets one every 200 ms. The time includes the sender's. The case "echo" is the lower bound:
// as many sockets, which only return the datagram.
func BenchmarkVersionExchange(b *testing.B) {
	b.Run("echo", func(b *testing.B) { measureExchanges(b, startEchoPeers(b)) })
	for _, config := range []host.RuntimeConfig{
		{PollerCount: 4},
		{PollerCount: 1},
		{PollerCount: 4, PollInterval: time.Millisecond},
		{PollerCount: 1, PollInterval: time.Millisecond},
	} {
		b.Run(fmt.Sprintf("pollers=%d,interval=%s", config.PollerCount, config.PollInterval), func(b *testing.B) {
			cluster := newClusterWithConfig(b, 1, config)
			var ports []agenttest.Port
			for id := range uint64(exchangePortsPerHost) {
				ports = append(ports, agenttest.Port{TenantID: id + 1, ID: id + 1, Generation: 1, Address: client.Address})
			}
			var peers []exchangePeer
			var updates sync.WaitGroup
			for range exchangeHostCount {
				host := cluster.newHost(host.Observer{})
				require.NoError(b, host.Start())
				peers = append(peers, newExchangePeer(b, host.ID(), host.UnderlayAddress()))
				updates.Go(func() { receiveEvent(b, cluster.sessions).applyUpdate(cluster.buildSlice(1, ports...)) })
			}
			updates.Wait()
			measureExchanges(b, peers)
		})
	}
}

func listenUnderlay(b *testing.B) *underlay.Socket {
	socket, err := underlay.Listen(anyLoopbackPort, underlay.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, socket.Close()) })
	return socket
}

func startEchoPeers(b *testing.B) (peers []exchangePeer) {
	poller, err := underlay.NewCoalescingPoller(time.Millisecond)
	require.NoError(b, err)
	sockets := make([]*underlay.Socket, exchangeHostCount)
	for token := range sockets {
		sockets[token] = listenUnderlay(b)
		require.NoError(b, poller.Add(sockets[token], token))
		peers = append(peers, newExchangePeer(b, 0, sockets[token].Address()))
	}
	var echo sync.WaitGroup
	echo.Go(func() {
		reader, writer := underlay.NewReader(underlay.DefaultBatchSize), underlay.NewWriter()
		for tokens, err := poller.Wait(false); err == nil; tokens, err = poller.Wait(false) {
			for _, token := range tokens {
				datagrams, _, _ := reader.Read(sockets[token])
				for _, datagram := range datagrams {
					writer.WriteInPlace(sockets[token], datagram.Source, datagram.Data)
				}
				writer.Flush()
			}
		}
	})
	b.Cleanup(func() {
		require.NoError(b, poller.Close())
		echo.Wait()
	})
	return peers
}

func measureExchanges(b *testing.B, peers []exchangePeer) {
	socket, reader, writer := listenUnderlay(b), underlay.NewReader(underlay.DefaultBatchSize), underlay.NewWriter()
	update := &sessionv1.Update{Versions: []uint64{3, 0, 0, 7, 0, 0}, Indexes: make([]uint64, 9)}
	runtime.GC()
	startedAt, cpuTime, reportCount := time.Now(), agenttest.ReadProcessCPUTime(), 0
	for index := 0; b.Loop(); index++ {
		if delay := time.Duration(index)*exchangeInterval/exchangeHostCount - time.Since(startedAt); delay > 0 {
			writer.Flush()
			reports, _, _ := reader.Read(socket)
			reportCount += len(reports)
			time.Sleep(max(delay, time.Millisecond))
		}
		peer := peers[index%len(peers)]
		update.Sequence = uint64(2 + index/len(peers))
		update.Versions[1], update.Versions[4] = update.Sequence, update.Sequence
		peer.codec.Seal(writer.Allocate(socket, peer.address, update.SizeVT()+sessiondatagram.Overhead), update)
	}
	b.ReportMetric(float64((agenttest.ReadProcessCPUTime()-cpuTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(reportCount)/float64(b.N), "reports/op")
}
