package simhost

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/wire"
)

// maxHeldOutput stands for the socket buffer of a connection that is cut.
const maxHeldOutput = 4 << 20

var errHeldOutputFull = errors.New("simulated partition: the send buffer is full")

// controlGate simulates a partition of a host's sessions. As in a real
// partition, data and the closing of a connection are delayed until it heals,
// and a dial gets no answer.
type controlGate struct {
	cutIn  atomic.Bool
	cutOut atomic.Bool

	mutex sync.Mutex
	// changed is broadcast at each change of the cuts.
	changed     notify.Signal
	connections []*gatedConn
}

func (g *controlGate) setCuts(cutIn, cutOut bool) {
	g.mutex.Lock()
	g.cutIn.Store(cutIn)
	g.cutOut.Store(cutOut)
	g.changed.Broadcast()
	connections := slices.Clone(g.connections)
	g.mutex.Unlock()
	for _, connection := range connections {
		connection.releaseOutput()
	}
}

func (g *controlGate) isCut() bool { return g.cutIn.Load() || g.cutOut.Load() }

// allowDatagram reports whether a datagram of the session passes.
func (g *controlGate) allowDatagram(isInbound bool) bool {
	if isInbound {
		return !g.cutIn.Load()
	}
	return !g.cutOut.Load()
}

func (g *controlGate) dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	for changed := g.changed.Next(); g.isCut(); changed = g.changed.Next() {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-changed:
		}
	}
	inner, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	connection := &gatedConn{Conn: wire.NewSocket(inner.(*net.TCPConn)), gate: g, wakeReader: make(chan struct{}, 1)}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.connections = append(g.connections, connection)
	return connection, nil
}

// gatedConn is a connection behind a controlGate.
type gatedConn struct {
	net.Conn
	gate *controlGate
	// wakeReader is signalled when readDeadline or closed changes.
	wakeReader chan struct{}
	// readDeadline is in Unix nanoseconds; 0 means none.
	readDeadline atomic.Int64
	closed       atomic.Bool
	// heldInput and heldError are the result of a read that returned during a cut. They belong to the reader.
	heldInput []byte
	heldError error

	writeMutex sync.Mutex
	heldOutput []byte
}

func (c *gatedConn) Read(buffer []byte) (int, error) {
	if len(c.heldInput) == 0 && c.heldError == nil && !c.closed.Load() {
		length, err := c.Conn.Read(buffer)
		if !c.closed.Load() && (!c.gate.cutIn.Load() || errors.Is(err, os.ErrDeadlineExceeded)) {
			return length, err
		}
		c.heldInput = bytes.Clone(buffer[:length])
		c.heldError = err
	}
	if err := c.waitForInput(); err != nil {
		return 0, err
	}
	if len(c.heldInput) == 0 {
		return 0, c.heldError
	}
	length := copy(buffer, c.heldInput)
	c.heldInput = c.heldInput[length:]
	return length, nil
}

// waitForInput returns when the inbound cut has ended, or with the error that ends the read.
func (c *gatedConn) waitForInput() error {
	for {
		changed := c.gate.changed.Next()
		if c.closed.Load() {
			return net.ErrClosed
		}
		if !c.gate.cutIn.Load() {
			return nil
		}
		var timeout <-chan time.Time
		if deadline := c.readDeadline.Load(); deadline != 0 {
			timeout = time.After(time.Until(time.Unix(0, deadline)))
		}
		select {
		case <-timeout:
			return os.ErrDeadlineExceeded
		case <-changed:
		case <-c.wakeReader:
		}
	}
}

func (c *gatedConn) signalReader() {
	notify.Wake(c.wakeReader)
}

func (c *gatedConn) SetReadDeadline(deadline time.Time) error {
	if deadline.IsZero() {
		c.readDeadline.Store(0)
	} else {
		c.readDeadline.Store(deadline.UnixNano())
	}
	c.signalReader()
	return c.Conn.SetReadDeadline(deadline)
}

func (c *gatedConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *gatedConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	switch {
	case c.closed.Load():
		return 0, net.ErrClosed
	case !c.gate.cutOut.Load() && len(c.heldOutput) == 0:
		return c.Conn.Write(data)
	case len(c.heldOutput)+len(data) > maxHeldOutput:
		return 0, errHeldOutputFull
	default:
		c.heldOutput = append(c.heldOutput, data...)
		return len(data), nil
	}
}

// Close ends reads and writes at once. During an outbound cut the peer learns of it only after the cut.
func (c *gatedConn) Close() error {
	c.closed.Store(true)
	c.signalReader()
	// An expired deadline ends a blocked read or write without sending anything.
	err := c.Conn.SetDeadline(time.Unix(1, 0))
	c.releaseOutput()
	return err
}

// releaseOutput passes held data and a held close to the peer, unless the outbound direction is cut.
func (c *gatedConn) releaseOutput() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.gate.cutOut.Load() {
		return
	}
	mustClose := c.closed.Load()
	if len(c.heldOutput) > 0 && !mustClose {
		// The deadline of the last Write may have expired during the cut.
		deadlineErr := c.SetWriteDeadline(time.Now().Add(time.Second))
		_, err := c.Conn.Write(c.heldOutput)
		mustClose = errors.Join(deadlineErr, err, c.SetWriteDeadline(time.Time{})) != nil
	}
	c.heldOutput = nil
	if mustClose {
		_ = c.Conn.Close() // The connection may be closed already.
		c.gate.mutex.Lock()
		defer c.gate.mutex.Unlock()
		c.gate.connections = slices.DeleteFunc(c.gate.connections, func(other *gatedConn) bool { return other == c })
	}
}
