package uplink

import (
	"errors"
	"math"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/virtio"
)

const (
	// minBatchSize is the number of packets after which Read takes no further frame.
	minBatchSize = 64
	// offloads lets a frame hold up to 64 KiB of one TCP connection.
	offloads       = unix.TUN_F_CSUM | unix.TUN_F_TSO4 | unix.TUN_F_TSO6 | unix.TUN_F_TSO_ECN
	maxFrameLength = virtio.HeaderLength + packet.IPv6HeaderLength + math.MaxUint16
)

// Queue is the part of the device that one worker uses. The kernel keeps each flow in one queue.
type Queue struct {
	// WriteErrorCount counts the packets that the kernel has refused.
	WriteErrorCount atomic.Uint64

	descriptor int
	frame      []byte
	segmenter  virtio.Segmenter
	datagrams  []packet.Datagram

	coalescer virtio.Coalescer
	unsent    [][]byte
}

func openQueue(isFirst bool) (*Queue, error) {
	request, err := unix.NewIfreq(DeviceName)
	if err != nil {
		return nil, err
	}
	flags := uint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE | unix.IFF_VNET_HDR)
	if isFirst {
		flags |= unix.IFF_TUN_EXCL
	}
	request.SetUint16(flags)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: "/dev/net/tun", Err: err}
	}
	if err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err == nil {
		err = unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, offloads)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return &Queue{descriptor: descriptor, frame: make([]byte, maxFrameLength), segmenter: virtio.Segmenter{Headroom: geneve.HeaderLength}}, nil
}

// Descriptor is readable while packets wait.
func (q *Queue) Descriptor() int { return q.descriptor }

// Read returns waiting IP packets, each after geneve.HeaderLength unused bytes. They are valid until the next call.
func (q *Queue) Read() (datagrams []packet.Datagram, isDrained bool, err error) {
	q.segmenter.Reset()
	for !isDrained && len(q.segmenter.Packets) < minBatchSize {
		length, err := unix.Read(q.descriptor, q.frame)
		if isDrained = errors.Is(err, unix.EAGAIN); err == nil {
			q.addFrame(q.frame[:length])
		} else if !isDrained {
			return nil, true, os.NewSyscallError("read "+DeviceName, err)
		}
	}
	q.datagrams = q.datagrams[:0]
	for _, data := range q.segmenter.Packets {
		// The kernel enforces the device's MTU. If an operator raises that, a truncated packet counts as malformed.
		q.datagrams = append(q.datagrams, packet.Datagram{Data: data[:min(len(data), geneve.MaxDatagramLength)]})
	}
	return q.datagrams, isDrained, nil
}

// addFrame adds an empty packet for an invalid frame, so that the forwarder counts it as malformed.
func (q *Queue) addFrame(frame []byte) {
	var info packet.Info
	header := virtio.ParseHeader(frame)
	data, err := virtio.ParsePacket(header, frame[virtio.HeaderLength:], &info)
	if err != nil || q.segmenter.AddPacket(header, 0, data, &info) != packet.DropNone {
		q.segmenter.AddCopy(nil)
	}
}

// HasValidChecksums reports whether the last Read has computed the transport checksums of all its packets.
func (q *Queue) HasValidChecksums() bool { return !q.segmenter.HasUnverifiedChecksums }

// Send implements core.Uplink.
func (q *Queue) Send(data []byte, hasValidChecksum bool) {
	q.coalescer.TrustsChecksums = hasValidChecksum && (q.coalescer.TrustsChecksums || len(q.unsent) == 0)
	q.unsent = append(q.unsent, data)
}

// Flush implements core.Uplink.
func (q *Queue) Flush() {
	for _, parts := range q.coalescer.Coalesce(q.unsent, nil, nil) {
		if _, err := unix.Writev(q.descriptor, parts); err != nil {
			q.WriteErrorCount.Add(uint64(len(parts) - 1))
		}
	}
	clear(q.unsent)
	q.unsent = q.unsent[:0]
}
