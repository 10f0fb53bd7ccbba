package raftnode

import (
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// delayingListener delays what its connections receive, without limiting their throughput.
type delayingListener struct {
	net.Listener
	delay *atomic.Int64
}

type delayedConn struct {
	net.Conn
	reader *io.PipeReader
}

func (c delayedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c delayedConn) Close() error {
	c.reader.Close()
	return c.Conn.Close()
}

func (l delayingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	type segment struct {
		data        []byte
		arrivalTime time.Time
	}
	segments := make(chan segment, 4096)
	go func() {
		defer close(segments)
		buffer := make([]byte, 64<<10)
		for {
			length, err := conn.Read(buffer)
			if err != nil {
				return
			}
			segments <- segment{slices.Clone(buffer[:length]), time.Now().Add(time.Duration(l.delay.Load()))}
		}
	}()
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		for next := range segments {
			time.Sleep(time.Until(next.arrivalTime))
			_, _ = writer.Write(next.data) // It fails only after Close.
		}
	}()
	return delayedConn{conn, reader}, nil
}

func TestElectionSucceedsWhenTheRoundTripExceedsItsTimeout(t *testing.T) {
	t.Parallel()
	var oneWayDelay atomic.Int64
	const electionTimeout = 200 * time.Millisecond
	c := startTestCluster(t, clusterOptions{shardCount: 1, configure: func(_ *testNode, config *Config) {
		config.ElectionTimeout = electionTimeout
		config.Listener = delayingListener{config.Listener, &oneWayDelay}
	}})
	oneWayDelay.Store(int64(electionTimeout))
	leader := c.waitForLeader(0, c.nodes...)
	c.crash(leader)
	survivors := c.getOtherNodes(leader)
	for _, n := range survivors {
		c.write(n, 1)
	}
	oneWayDelay.Store(0)
	c.verify(survivors...)
}
