package xdp

import (
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/underlay"
)

// ring is one of the four queues that a Socket shares with the kernel.
type ring[T any] struct {
	producer, consumer *atomic.Uint32
	// The length of entries is a power of two.
	entries []T
}

func (r *ring[T]) getEntry(position uint32) *T { return &r.entries[position&uint32(len(r.entries)-1)] }

func (r *ring[T]) mapEntries(s *Socket, pageOffset int64, offsets unix.XDPRingOffset, entryCount int) error {
	memory, err := s.mapMemory(s.fd, pageOffset, int(offsets.Desc)+entryCount*int(unsafe.Sizeof(*new(T))), unix.MAP_SHARED)
	if err == nil {
		r.producer = (*atomic.Uint32)(unsafe.Pointer(&memory[offsets.Producer]))
		r.consumer = (*atomic.Uint32)(unsafe.Pointer(&memory[offsets.Consumer]))
		r.entries = unsafe.Slice((*T)(unsafe.Pointer(&memory[offsets.Desc])), entryCount)
	}
	return err
}

func (s *Socket) mapMemory(fd int, offset int64, length, flags int) ([]byte, error) {
	memory, err := unix.Mmap(fd, offset, length, unix.PROT_READ|unix.PROT_WRITE, flags|unix.MAP_POPULATE)
	if err == nil {
		s.mappings = append(s.mappings, memory)
	}
	return memory, os.NewSyscallError("mmap", err)
}

// open binds the Socket to a queue. The caller calls Close also after an error.
func (s *Socket) open(queue int) (err error) {
	if s.fd, err = unix.Socket(unix.AF_XDP, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0); err != nil {
		return os.NewSyscallError("socket", err)
	}
	const framesLength = (receiveFrameCount + sendFrameCount) * frameSize
	s.frames, err = s.mapMemory(-1, 0, framesLength, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	region := unix.XDPUmemReg{
		Addr: uint64(uintptr(unsafe.Pointer(&s.frames[0]))),
		Len:  uint64(len(s.frames)),
		Size: frameSize,
	}
	if _, _, errno := unix.Syscall6(unix.SYS_SETSOCKOPT, uintptr(s.fd), unix.SOL_XDP, unix.XDP_UMEM_REG,
		uintptr(unsafe.Pointer(&region)), unsafe.Sizeof(region), 0); errno != 0 {
		return os.NewSyscallError("set XDP_UMEM_REG", errno)
	}
	if err := s.createRings(); err != nil {
		return err
	}
	for index := range s.fill.entries {
		s.fill.entries[index] = uint64(index * frameSize)
	}
	s.fill.producer.Store(receiveFrameCount)
	for index := range sendFrameCount {
		s.freeFrames = append(s.freeFrames, uint64((receiveFrameCount+index)*frameSize))
	}
	// Copy mode works with every driver. Zero-copy mode has not been tested.
	address := unix.SockaddrXDP{
		Flags:   unix.XDP_COPY | unix.XDP_USE_NEED_WAKEUP,
		Ifindex: uint32(s.device.link.Index),
		QueueID: uint32(queue),
	}
	if err := unix.Bind(s.fd, &address); err != nil {
		return os.NewSyscallError("bind", err)
	}
	// A kernel without this option sends 32 frames per system call, which is only slower.
	_ = unix.SetsockoptInt(s.fd, unix.SOL_XDP, unix.XDP_MAX_TX_SKB_BUDGET, sendFrameCount)
	return nil
}

func (s *Socket) createRings() error {
	err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, underlay.DefaultBufferBytes)
	for option, entryCount := range map[int]int{
		unix.XDP_UMEM_FILL_RING: receiveFrameCount, unix.XDP_RX_RING: receiveFrameCount,
		unix.XDP_UMEM_COMPLETION_RING: sendFrameCount, unix.XDP_TX_RING: sendFrameCount,
	} {
		err = errors.Join(err, unix.SetsockoptInt(s.fd, unix.SOL_XDP, option, entryCount))
	}
	if err != nil {
		return os.NewSyscallError("set ring sizes", err)
	}
	var offsets unix.XDPMmapOffsets
	length := uint32(unsafe.Sizeof(offsets))
	if _, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_XDP, unix.XDP_MMAP_OFFSETS,
		uintptr(unsafe.Pointer(&offsets)), uintptr(unsafe.Pointer(&length)), 0); errno != 0 {
		return os.NewSyscallError("get XDP_MMAP_OFFSETS", errno)
	}
	return errors.Join(
		s.fill.mapEntries(s, unix.XDP_UMEM_PGOFF_FILL_RING, offsets.Fr, receiveFrameCount),
		s.receive.mapEntries(s, unix.XDP_PGOFF_RX_RING, offsets.Rx, receiveFrameCount),
		s.completion.mapEntries(s, unix.XDP_UMEM_PGOFF_COMPLETION_RING, offsets.Cr, sendFrameCount),
		s.send.mapEntries(s, unix.XDP_PGOFF_TX_RING, offsets.Tx, sendFrameCount))
}

// Close releases the Socket. Its Device calls it.
func (s *Socket) Close() (err error) {
	for _, memory := range s.mappings {
		err = errors.Join(err, unix.Munmap(memory))
	}
	if s.fd >= 0 {
		err = errors.Join(err, unix.Close(s.fd))
	}
	return err
}
