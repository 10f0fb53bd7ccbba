package guest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	transferPort = 9000
	// A transfer writes one block per blockInterval: about 13 MB/s, or nothing while it is paused.
	blockLength   = 64 << 10
	blockInterval = 5 * time.Millisecond
)

// transfer is an endless TCP download of pseudorandom bytes, which the client verifies.
type transfer struct {
	t        testing.TB
	isPaused atomic.Bool

	mutex        sync.Mutex
	blockCount   int
	lastBlockAt  time.Time
	longestStall time.Duration
	err          error
}

func startTransfer(client, server *guest, address netip.Addr) *transfer {
	endpoint := netip.AddrPortFrom(address, transferPort).String()
	listener := openIn(server.namespace, func() (net.Listener, error) { return net.Listen("tcp", endpoint) })
	receiver := openIn(client.namespace, func() (net.Conn, error) {
		return net.DialTimeout("tcp", endpoint, waitTimeout)
	})
	sender := openIn(server.namespace, listener.Accept)
	download := &transfer{t: client.t, lastBlockAt: time.Now()}
	go download.sendBlocks(sender)
	go download.verifyBlocks(receiver)
	return download
}

func (d *transfer) sendBlocks(connection net.Conn) {
	source := rand.NewChaCha8([32]byte{})
	block := make([]byte, blockLength)
	for ; d.t.Context().Err() == nil; time.Sleep(blockInterval) {
		if !d.isPaused.Load() {
			_, _ = source.Read(block)
			_, _ = connection.Write(block) // The receiver detects a failure.
		}
	}
}

func (d *transfer) verifyBlocks(connection net.Conn) {
	source := rand.NewChaCha8([32]byte{})
	expected := make([]byte, blockLength)
	actual := make([]byte, blockLength)
	for err := error(nil); err == nil; {
		_, _ = source.Read(expected)
		_, err = io.ReadFull(connection, actual)
		if err == nil && !bytes.Equal(expected, actual) {
			err = fmt.Errorf("block %d is corrupt", d.blockCount)
		}
		d.mutex.Lock()
		d.blockCount = d.blockCount + 1
		d.err = err
		d.longestStall = max(d.longestStall, time.Since(d.lastBlockAt))
		d.lastBlockAt = time.Now()
		d.mutex.Unlock()
	}
}

func (d *transfer) getBlockCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	require.NoError(d.t, d.err)
	return d.blockCount
}

// requireProgress waits for more data than socket buffers hold, and logs the longest stall since the last call.
func (d *transfer) requireProgress(event string) {
	d.t.Helper()
	expectedCount := d.getBlockCount() + 128
	waitUntil(d.t, "the transfer continues after "+event, func() bool { return d.getBlockCount() >= expectedCount })
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.t.Logf("%s: longest stall %s", event, d.longestStall.Round(time.Millisecond))
	d.longestStall = 0
}

// iperfResult is the "end" object of iperf3's JSON output.
type iperfResult struct {
	Sent struct {
		Retransmits float64
	} `json:"sum_sent"`
	Received struct {
		Bytes         float64
		BitsPerSecond float64 `json:"bits_per_second"`
	} `json:"sum_received"`
}

func (g *guest) startIperfServer() (port int64) {
	port = 10000 + lastNameNumber.Add(1)
	g.startDaemon("iperf3 --server --one-off --port %d", port)
	g.waitForSuccess("ss -Hltn sport = %d | grep LISTEN", port)
	return port
}

func runIperf(client, server *guest, address netip.Addr, flags string) iperfResult {
	var report struct {
		End   iperfResult
		Error string
	}
	require.NoError(client.t, json.Unmarshal([]byte(client.run("iperf3 --json --client %s --port %d %s", address,
		server.startIperfServer(), flags)), &report))
	require.Empty(client.t, report.Error)
	return report.End
}
