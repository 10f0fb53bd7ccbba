// Package wiretest simulates network conditions for tests.
package wiretest

import (
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// NewDelayingListener delays what the connections of listener receive by delay nanoseconds, which may change.
// It does not limit their throughput.
func NewDelayingListener(listener net.Listener, delay *atomic.Int64) net.Listener {
	return delayingListener{listener, delay}
}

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
