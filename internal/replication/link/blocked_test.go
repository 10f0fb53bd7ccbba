package link_test

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

// channelSink blocks in ApplyBatches until the test has received each batch or has ended.
type channelSink struct {
	linktest.NopSink
	batches   chan *feedv1.Batch
	testEnded <-chan struct{}
}

func (s channelSink) ApplyBatches(batches []*feedv1.Batch) (int, error) {
	for _, batch := range batches {
		select {
		case s.batches <- batch:
		case <-s.testEnded:
		}
	}
	return len(batches), nil
}

// requireRecords receives batches until both shards have delivered expectedRecords in order.
func (s channelSink) requireRecords(t *testing.T, expectedRecords []*feed.Record) {
	t.Helper()
	// batchTimeout is below the timeouts after which a controller closes a blocked link.
	const batchTimeout = 10 * time.Second
	var recordCounts [2]int
	for min(recordCounts[0], recordCounts[1]) < len(expectedRecords) {
		select {
		case batch := <-s.batches:
			for _, actual := range batch.Records {
				expected := expectedRecords[recordCounts[batch.Shard]]
				require.True(t, expected.EqualVT(actual), "record %d: expected record %d", actual.Index, expected.Index)
				recordCounts[batch.Shard]++
			}
		case <-time.After(batchTimeout):
			t.Fatalf("record counts by shard are %v: expected %d each", recordCounts, len(expectedRecords))
		}
	}
}

func TestBlockedSubscriberDelaysNoOther(t *testing.T) {
	controller := startEmptyController(t)
	startSubscriber := func(name string) channelSink {
		sink := channelSink{batches: make(chan *feedv1.Batch), testEnded: t.Context().Done()}
		config := controller.NewGatewayConfig(t, name, sink)
		linktest.StartTask(t, link.NewClient(config).Run)
		require.NoError(t, config.Subscriber.WaitUntilReady(t.Context()))
		return sink
	}
	blockedSink := startSubscriber("gateway-1")
	otherSink := startSubscriber("gateway-2")

	// 15 MB in each shard exceed the socket buffers and the frame queue, so the controller's write blocks.
	records := make([]*feed.Record, 150)
	for index := range records {
		records[index] = &feed.Record{Index: uint64(index + 1), Data: make([]byte, 100<<10)}
	}
	go func() {
		for _, record := range records {
			controller.Source.Publish(0, record.Index, []*feed.Record{record})
			controller.Source.Publish(1, record.Index, []*feed.Record{record})
		}
	}()
	otherSink.requireRecords(t, records)
	blockedSink.requireRecords(t, records)
}

// faultyListener passes the connections from faultyAddress through wrapConn.
type faultyListener struct {
	net.Listener
	faultyAddress netip.Addr
	wrapConn      func(net.Conn) net.Conn
}

func openFaultyListener(t *testing.T, wrapConn func(net.Conn) net.Conn) *faultyListener {
	return &faultyListener{openListener(t), netip.MustParseAddr("127.0.4.1"), wrapConn}
}

func (l *faultyListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil || conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr() != l.faultyAddress {
		return conn, err
	}
	return l.wrapConn(conn), nil
}

// oneWayConn discards the bytes that it reads while isPartitioned is true. Writes are not affected.
type oneWayConn struct {
	net.Conn
	isPartitioned *atomic.Bool
}

func (c oneWayConn) Read(buffer []byte) (int, error) {
	for {
		byteCount, err := c.Conn.Read(buffer)
		if err != nil || !c.isPartitioned.Load() {
			return byteCount, err
		}
	}
}

func TestLinkThatDeliversNoRequestsIsTunneled(t *testing.T) {
	var isPartitioned atomic.Bool
	hubListener := openFaultyListener(t, func(conn net.Conn) net.Conn { return oneWayConn{conn, &isPartitioned} })
	topology := startTopology(t, hubListener)
	relayAddress := topology.startRelay("gateway-1", netip.Addr{}, openListener(t))
	client, config := topology.startGateway("gateway-2", hubListener.faultyAddress, relayAddress)

	// The timeout is below the 20 s after which the controller closes a silent link.
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	isPartitioned.Store(true)
	_, err := config.Subscriber.ReadBarrier(ctx)
	require.NoError(t, err)
	requireWorkingLink(t, topology.hub, config, client)
}
