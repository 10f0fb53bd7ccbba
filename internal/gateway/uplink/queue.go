package uplink

import (
	"errors"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const readBatchSize = 64

// Queue is the part of the device that one worker uses. The kernel keeps each flow in one queue.
type Queue struct {
	// WriteErrorCount counts the packets that the kernel has refused.
	WriteErrorCount atomic.Uint64

	// HasValidChecksums is true if the last Read has computed the transport checksums of all its packets.
	HasValidChecksums bool

	descriptor int
	memory     []byte
	datagrams  []packet.Datagram
	unsent     [][]byte
}

func openQueue(isFirst bool) (*Queue, error) {
	request, err := unix.NewIfreq(DeviceName)
	if err != nil {
		return nil, err
	}
	flags := uint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	if isFirst {
		flags |= unix.IFF_TUN_EXCL
	}
	request.SetUint16(flags)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: "/dev/net/tun", Err: err}
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return &Queue{descriptor: descriptor, memory: make([]byte, readBatchSize*geneve.MaxDatagramLength)}, nil
}

// Descriptor is readable while packets wait.
func (q *Queue) Descriptor() int { return q.descriptor }

// Read returns waiting IP packets, each after geneve.HeaderLength unused bytes. They are valid until the next call.
func (q *Queue) Read() (datagrams []packet.Datagram, isDrained bool, err error) {
	q.datagrams = q.datagrams[:0]
	for free := q.memory; len(q.datagrams) < readBatchSize; {
		length, err := unix.Read(q.descriptor, free[geneve.HeaderLength:geneve.MaxDatagramLength])
		if errors.Is(err, unix.EAGAIN) {
			return q.datagrams, true, nil
		} else if err != nil {
			return nil, true, os.NewSyscallError("read "+DeviceName, err)
		}
		length += geneve.HeaderLength
		q.datagrams = append(q.datagrams, packet.Datagram{Data: free[:length:length]})
		free = free[length:]
	}
	return q.datagrams, false, nil
}

// Send implements core.Uplink.
func (q *Queue) Send(data []byte, _ bool) { q.unsent = append(q.unsent, data) }

// Flush implements core.Uplink.
func (q *Queue) Flush() {
	for _, data := range q.unsent {
		if _, err := unix.Write(q.descriptor, data); err != nil {
			q.WriteErrorCount.Add(1)
		}
	}
	clear(q.unsent)
	q.unsent = q.unsent[:0]
}
