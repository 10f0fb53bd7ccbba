package link

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
)

// downlink is the accepting end of a link.
type downlink struct {
	conn   *wire.Conn
	frames *outbox[feedv1.Frame]
	// handleRequest and completeFrame let a Hub add its part of the protocol. They are nil on a member.
	handleRequest func(*feedv1.Request)
	completeFrame func(*feedv1.Frame)
	// readTimer measures the wait for the next request, by readClock.
	readTimer      readTimer
	heartbeatCount atomic.Int64
	// buffer belongs to the writing goroutine.
	buffer []byte
}

func newDownlink(conn *wire.Conn) *downlink {
	return &downlink{
		conn:   conn,
		frames: newOutbox[feedv1.Frame](),
		buffer: make([]byte, wire.LengthSize),
	}
}

// readClock advances with the heartbeats, and so stands still while this process is stalled and cannot read requests.
func (d *downlink) readClock() time.Duration {
	return time.Duration(d.heartbeatCount.Load()) * feed.HeartbeatInterval
}

// serve sends the feed of source until the link fails or ctx ends.
func (d *downlink) serve(ctx context.Context, source *feed.Source) error {
	stream := source.OpenStream(d.frames.wake)
	defer stream.Close()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { d.conn.Close() })
	group.Go(func() error { return d.readRequests(ctx, stream) })
	group.Go(func() error {
		return d.frames.run(ctx, func(frame *feedv1.Frame) error { return d.writeFrame(stream, frame) })
	})
	return group.Wait()
}

func (d *downlink) readRequests(ctx context.Context, stream *feed.Stream) error {
	for {
		var request feedv1.Request
		d.readTimer.start(d.readClock())
		if err := d.conn.ReadMessageWithTimeout(&request, linkTimeout); err != nil {
			return err
		}
		d.readTimer.stop()
		stream.HandleRequest(ctx, &request)
		if d.handleRequest != nil {
			d.handleRequest(&request)
		}
	}
}

func (d *downlink) writeFrame(stream *feed.Stream, frame *feedv1.Frame) error {
	d.buffer = stream.FillFrame(frame, d.buffer[:wire.LengthSize])
	if d.completeFrame != nil {
		d.completeFrame(frame)
	}
	start := len(d.buffer)
	size := frame.SizeVT()
	if start+size == wire.LengthSize {
		return nil
	}
	d.buffer = slices.Grow(d.buffer, size)[:start+size]
	if _, err := frame.MarshalToSizedBufferVT(d.buffer[start:]); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(d.buffer, uint32(len(d.buffer)-wire.LengthSize))
	return errors.Join(d.conn.SetWriteDeadline(time.Now().Add(writeTimeout)), d.conn.WriteFrames(d.buffer))
}
