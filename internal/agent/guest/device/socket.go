package device

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/agent/guest"
)

const (
	// queueBytes is half the limit of each kernel queue of a socket. A TCP sender's whole window must fit, because
	// nothing else pushes back on it.
	queueBytes    = 8 << 20
	readBatchSize = 8
	// A call with more than maxRawMessageCount frames releases its processor. A namespace's network stack runs inside
	// it, and would otherwise delay other goroutines and the garbage collector.
	maxRawMessageCount = 16
	// frameStride holds a frame of the highest gso_max_size that a guest can set. It is not a power of two, so that
	// the headers of a batch are in different cache sets.
	frameStride = 1<<19 + 5*64
)

// message is struct mmsghdr.
type message struct {
	unix.Msghdr
	length uint32
}

// transfer holds the arguments of a recvmmsg or sendmmsg call.
type transfer struct {
	messages []message
	vectors  []unix.Iovec
}

func (t *transfer) addMessage(parts ...[]byte) {
	start := len(t.vectors)
	for _, part := range parts {
		t.vectors = append(t.vectors, unix.Iovec{Base: unsafe.SliceData(part), Len: uint64(len(part))})
	}
	t.messages = append(t.messages, message{Msghdr: unix.Msghdr{Iov: &t.vectors[start], Iovlen: uint64(len(parts))}})
}

func transferMessages(call, descriptor uintptr, messages []message) (int, syscall.Errno) {
	if len(messages) > maxRawMessageCount {
		count, _, errno := unix.Syscall6(call, descriptor, uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), 0, 0, 0)
		return int(count), errno
	}
	count, _, errno := unix.RawSyscall6(call, descriptor, uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), 0, 0, 0)
	return int(count), errno
}

// ReadBuffer holds the frames of one call of ReadFrames. Only the memory that frames have used is resident.
type ReadBuffer struct {
	// Frames is valid until the next read.
	Frames [][]byte

	transfer transfer
	// memory is last, so that the garbage collector does not scan it.
	memory [readBatchSize][frameStride]byte
}

// NewReadBuffer returns an empty buffer, which any Socket can use.
func NewReadBuffer() *ReadBuffer {
	buffer := new(ReadBuffer)
	for index := range buffer.memory {
		buffer.transfer.addMessage(buffer.memory[index][:])
	}
	return buffer
}

var transferPool = sync.Pool{New: func() any { return new(transfer) }}

// Socket exchanges frames, each with a virtio_net_hdr, with the guest behind a device. It is safe for concurrent use.
type Socket struct {
	file       *os.File
	descriptor int
	connection syscall.RawConn
	linkIndex  int
	release    *deferredRelease

	// unsupportedCount counts the frames that the kernel could not pass to the socket since the last Poll.
	unsupportedCount atomic.Uint64
	// refusedCount counts the frames for which WriteFrames got an error since the last Poll.
	refusedCount atomic.Uint64
	// statistics is the device's at the last Poll.
	statistics         atomic.Pointer[netlink.LinkStatistics]
	carrierUpCount     atomic.Uint32
	hasRegainedCarrier atomic.Bool
	hasCarrier         atomic.Bool
	namespaceID        atomic.Int32
}

// OpenSocket returns a socket on which the guest's frames queue from now on.
func (d *Device) OpenSocket() (*Socket, error) {
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create packet socket for device %q: %w", d.Name(), err)
	}
	// The descriptor is still blocking here, which keeps the Go runtime from watching it.
	socket := &Socket{file: os.NewFile(uintptr(descriptor), d.Name()), descriptor: descriptor, linkIndex: d.link.Attrs().Index}
	socket.connection, err = socket.file.SyscallConn()
	err = errors.Join(err, unix.SetNonblock(descriptor, true),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, queueBytes),
		unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, queueBytes),
		unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: nl.Swap16(unix.ETH_P_ALL), Ifindex: d.link.Attrs().Index}))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("bind packet socket to device %q: %w", d.Name(), err), socket.Close())
	}
	socket.release = deferRelease(descriptor)
	socket.Poll() // The device's earlier drops are not those of this socket.
	return socket, nil
}

// Descriptor returns the file descriptor that is readable while a frame is queued.
func (s *Socket) Descriptor() int { return s.descriptor }

// ReadFrames replaces the frames of buffer without blocking. isDrained is true if no further frame was queued.
func (s *Socket) ReadFrames(buffer *ReadBuffer) (byteCount int, isDrained bool) {
	buffer.Frames = buffer.Frames[:0]
	messages := buffer.transfer.messages
	count := 0
	errno := unix.EAGAIN
	_ = s.connection.Control(func(descriptor uintptr) { // A closed socket has no frame.
		count, errno = transferMessages(unix.SYS_RECVMMSG, descriptor, messages)
	})
	if errno == unix.EINVAL {
		s.unsupportedCount.Add(1) // A virtio_net_hdr cannot describe the frame's offload.
	}
	if errno != 0 {
		// Any error but EAGAIN is reported once, so the next call can succeed.
		return 0, errno == unix.EAGAIN
	}
	for index := range count {
		buffer.Frames = append(buffer.Frames, buffer.memory[index][:messages[index].length])
		byteCount += int(messages[index].length)
	}
	return byteCount, count < len(messages)
}

// WriteFrames sends frames without blocking, and returns the number of packets in those that the device refused.
func (s *Socket) WriteFrames(frames []guest.Frame) (droppedCount int) {
	t := transferPool.Get().(*transfer)
	defer transferPool.Put(t)
	*t = transfer{messages: t.messages[:0], vectors: t.vectors[:0]}
	for _, frame := range frames {
		t.addMessage(frame...)
	}
	err := s.connection.Control(func(descriptor uintptr) {
		for index := 0; index < len(frames); {
			count, errno := transferMessages(unix.SYS_SENDMMSG, descriptor, t.messages[index:])
			if errno != 0 {
				count = 1
				droppedCount += len(frames[index]) - 1
				s.refusedCount.Add(1)
			}
			index += count
		}
	})
	if err != nil { // The socket is closed.
		return len(t.vectors) - len(frames)
	}
	return droppedCount
}

// DiscardFrames stops reception for good, empties the queue, and returns the number of frames that were in it.
func (s *Socket) DiscardFrames(buffer *ReadBuffer) (frameCount int, err error) {
	rejectAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	controlErr := s.connection.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &rejectAll)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return 0, fmt.Errorf("stop reception on device %q: %w", s.file.Name(), err)
	}
	for isDrained := false; !isDrained; {
		_, isDrained = s.ReadFrames(buffer)
		frameCount += len(buffer.Frames)
	}
	return frameCount, nil
}

// Close discards the queued frames.
func (s *Socket) Close() error { return errors.Join(s.release.cancel(), s.file.Close()) }
