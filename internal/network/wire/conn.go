// Package wire carries length-prefixed protobuf messages on mutual TLS. A frame
// is a 4-byte big-endian length followed by that many bytes.
package wire

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"fathom.example/fathom/internal/network/auth"
)

const (
	// LengthSize is the size of the length that starts a frame.
	LengthSize = 4
	// minRetainedBufferSize is the read buffer that any connection may keep between frames.
	minRetainedBufferSize = 2048
)

// ErrFrameTooLarge marks the error of a frame beyond Protocol.MaxFrameSize, at its sender or its receiver.
var ErrFrameTooLarge = errors.New("frame too large")

// Message is a protobuf message with vtprotobuf methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Protocol describes one kind of connection.
type Protocol struct {
	// Name is the ALPN name, such as "fathom-feed/1". Peers with different names do not connect.
	Name string
	// MaxFrameSize is the largest frame that a reader accepts, in bytes.
	MaxFrameSize int
}

// Conn is an authenticated connection. One goroutine may read while any number write.
type Conn struct {
	// Peer is the verified identity of the other end.
	Peer auth.Identity
	// StartTime precedes the handshake, so the peer has sent no frame before it.
	StartTime time.Time

	socket       net.Conn
	stream       *tls.Conn
	registration *auth.Peer
	isRevoked    bool
	maxFrameSize int
	maxReadSize  int
	length       [LengthSize]byte
	readBuffer   []byte
}

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// AppendFrame appends the frame of message to buffer, so that several frames can
// share one write or one encoding can serve several connections.
func AppendFrame(buffer []byte, message Message) []byte {
	size := message.SizeVT()
	buffer = binary.BigEndian.AppendUint32(slices.Grow(buffer, LengthSize+size), uint32(size))
	start := len(buffer)
	buffer = buffer[:start+size]
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		panic(fmt.Sprintf("encode %T of %d bytes: %v", message, size, err))
	}
	return buffer
}

// WriteFrames writes frames produced by AppendFrame. It fails once the certificate policy excludes the peer.
func (c *Conn) WriteFrames(frames []byte) error {
	if c.registration.IsInvalid() {
		return fmt.Errorf("the certificate of %s is no longer valid: %w", c.Peer, net.ErrClosed)
	}
	_, err := c.stream.Write(frames)
	return err
}

// WriteMessage writes one message.
func (c *Conn) WriteMessage(message Message) error {
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	*buffer = AppendFrame((*buffer)[:0], message)
	if err := c.checkFrameSize(len(*buffer)-LengthSize, c.maxFrameSize); err != nil {
		return err
	}
	return c.WriteFrames(*buffer)
}

// RaiseReadLimit makes later reads accept frames of up to maxSize bytes. Only the reading goroutine may call it.
func (c *Conn) RaiseReadLimit(maxSize int) { c.maxReadSize = maxSize }

func (c *Conn) checkFrameSize(size, maxSize int) error {
	if size > maxSize {
		return fmt.Errorf("%w: %d bytes with peer %s: the limit is %d", ErrFrameTooLarge, size, c.Peer, maxSize)
	}
	return nil
}

// ReadFrame returns the content of the next frame, valid until the next read.
func (c *Conn) ReadFrame() ([]byte, error) {
	if cap(c.readBuffer) > max(minRetainedBufferSize, c.maxFrameSize/1024) {
		c.readBuffer = nil
	}
	if _, err := io.ReadFull(c.stream, c.length[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(c.length[:]))
	if err := c.checkFrameSize(size, max(c.maxFrameSize, c.maxReadSize)); err != nil {
		return nil, err
	}
	c.readBuffer = slices.Grow(c.readBuffer[:0], size)[:size]
	_, err := io.ReadFull(c.stream, c.readBuffer)
	return c.readBuffer, err
}

// ReadMessage decodes the next frame into message, which must be empty.
func (c *Conn) ReadMessage(message Message) error {
	frame, err := c.ReadFrame()
	if err != nil {
		return err
	}
	return message.UnmarshalVT(frame)
}

// ReadMessageWithTimeout sets the read deadline to timeout from now and calls ReadMessage. The deadline remains set.
func (c *Conn) ReadMessageWithTimeout(message Message, timeout time.Duration) error {
	if err := c.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	return c.ReadMessage(message)
}

// WriteMessageWithTimeout sets the write deadline to timeout from now and calls WriteMessage. The deadline remains set.
func (c *Conn) WriteMessageWithTimeout(message Message, timeout time.Duration) error {
	if err := c.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	return c.WriteMessage(message)
}

// SetReadDeadline sets the time at which reads fail.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.stream.SetReadDeadline(deadline) }

// SetWriteDeadline sets the time at which writes fail. A timed-out write ends the connection.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.stream.SetWriteDeadline(deadline) }

// IsRevoked reports whether the peer's certificate is revoked, also after Close. It accepts a nil connection.
func (c *Conn) IsRevoked() bool { return c != nil && (c.isRevoked || c.registration.IsRevoked()) }

// NetConn returns the socket as it was dialed or accepted.
func (c *Conn) NetConn() net.Conn { return c.socket }

// Stream returns the encrypted connection as a byte stream, for use in place of frames.
func (c *Conn) Stream() net.Conn { return byteStream{Conn: c.stream, owner: c} }

// byteStream closes as Conn does.
type byteStream struct {
	*tls.Conn
	owner *Conn
}

func (s byteStream) Close() error { return s.owner.Close() }

// Close closes the socket without a TLS alert, so it never blocks on a silent peer.
func (c *Conn) Close() error {
	c.registration.Unregister()
	return c.socket.Close()
}
