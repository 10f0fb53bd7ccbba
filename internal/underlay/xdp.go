package underlay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/packet"
)

const (
	xdpRingSize    = 8192
	xdpFrameSize   = 2048
	ethernetLength = 14
	outerLength    = ethernetLength + packet.IPv4HeaderLength + packet.UDPHeaderLength
	xdpPass        = 2
)

// xdpRing is one of the four rings that an AF_XDP socket shares with the kernel.
type xdpRing[T any] struct {
	producer, consumer *atomic.Uint32
	entries            []T
}

func mapRing[T any](fd int, pageOffset int64, offsets unix.XDPRingOffset) (xdpRing[T], error) {
	var entry T
	memory, err := unix.Mmap(fd, pageOffset, int(offsets.Desc)+xdpRingSize*int(unsafe.Sizeof(entry)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return xdpRing[T]{}, fmt.Errorf("map AF_XDP ring: %w", err)
	}
	return xdpRing[T]{
		producer: (*atomic.Uint32)(unsafe.Pointer(&memory[offsets.Producer])), consumer: (*atomic.Uint32)(unsafe.Pointer(&memory[offsets.Consumer])),
		entries: unsafe.Slice((*T)(unsafe.Pointer(&memory[offsets.Desc])), xdpRingSize),
	}, nil
}

// XDPSocket is an experimental replacement of Socket, Reader and Writer for IPv4 on queue 0 of one
// interface. It sends every frame to the Ethernet source of the last received one, and lives until the process ends.
type XDPSocket struct {
	fd               int
	address          netip.AddrPort
	memory           []byte
	fill, completion xdpRing[uint64]
	receive, send    xdpRing[unix.XDPDesc]
	attachment       link.Link
	sockets          *ebpf.Map

	ethernet     [ethernetLength]byte
	sendProducer uint32
	// batch has the frames of the last Read; isSent marks those that went to the send ring.
	batch     []uint64
	isSent    [xdpRingSize]bool
	datagrams []Datagram
}

// ListenXDP redirects the UDP port of address on an interface to a new AF_XDP socket.
func ListenXDP(interfaceName string, address netip.AddrPort) (*XDPSocket, error) {
	device, err := net.InterfaceByName(interfaceName)
	if err != nil {
		return nil, err
	}
	s := &XDPSocket{address: address}
	if s.fd, err = unix.Socket(unix.AF_XDP, unix.SOCK_RAW, 0); err != nil {
		return nil, err
	}
	if s.memory, err = unix.Mmap(-1, 0, xdpRingSize*xdpFrameSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE); err != nil {
		return nil, err
	}
	registration := unix.XDPUmemReg{Addr: uint64(uintptr(unsafe.Pointer(&s.memory[0]))), Len: uint64(len(s.memory)), Size: xdpFrameSize}
	if _, _, errno := unix.Syscall6(unix.SYS_SETSOCKOPT, uintptr(s.fd), unix.SOL_XDP, unix.XDP_UMEM_REG, uintptr(unsafe.Pointer(&registration)), unsafe.Sizeof(registration), 0); errno != 0 {
		return nil, fmt.Errorf("register UMEM: %w", errno)
	}
	for _, option := range []int{unix.XDP_UMEM_FILL_RING, unix.XDP_UMEM_COMPLETION_RING, unix.XDP_RX_RING, unix.XDP_TX_RING} {
		err = errors.Join(err, unix.SetsockoptInt(s.fd, unix.SOL_XDP, option, xdpRingSize))
	}
	var offsets unix.XDPMmapOffsets
	length := uint32(unsafe.Sizeof(offsets))
	if _, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_XDP, unix.XDP_MMAP_OFFSETS, uintptr(unsafe.Pointer(&offsets)), uintptr(unsafe.Pointer(&length)), 0); errno != 0 {
		return nil, fmt.Errorf("get ring offsets: %w", errno)
	}
	var ringErrors [4]error
	s.fill, ringErrors[0] = mapRing[uint64](s.fd, unix.XDP_UMEM_PGOFF_FILL_RING, offsets.Fr)
	s.completion, ringErrors[1] = mapRing[uint64](s.fd, unix.XDP_UMEM_PGOFF_COMPLETION_RING, offsets.Cr)
	s.receive, ringErrors[2] = mapRing[unix.XDPDesc](s.fd, unix.XDP_PGOFF_RX_RING, offsets.Rx)
	s.send, ringErrors[3] = mapRing[unix.XDPDesc](s.fd, unix.XDP_PGOFF_TX_RING, offsets.Tx)
	if err = errors.Join(err, errors.Join(ringErrors[:]...), unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, DefaultBufferBytes)); err != nil {
		return nil, err
	}
	for index := range s.fill.entries {
		s.fill.entries[index] = uint64(index * xdpFrameSize)
	}
	s.fill.producer.Store(xdpRingSize)
	if err := unix.Bind(s.fd, &unix.SockaddrXDP{Flags: unix.XDP_COPY | unix.XDP_USE_NEED_WAKEUP, Ifindex: uint32(device.Index)}); err != nil {
		return nil, fmt.Errorf("bind AF_XDP socket: %w", err)
	}
	return s, s.attachProgram(device.Index)
}

func (s *XDPSocket) attachProgram(interfaceIndex int) (err error) {
	if s.sockets, err = ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.XSKMap, KeySize: 4, ValueSize: 4, MaxEntries: 1}); err != nil {
		return err
	}
	if err := s.sockets.Put(uint32(0), uint32(s.fd)); err != nil {
		return err
	}
	port := s.address.Port()
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.XDP, Instructions: asm.Instructions{
		asm.LoadMem(asm.R2, asm.R1, 0, asm.Word), asm.LoadMem(asm.R3, asm.R1, 4, asm.Word),
		asm.Mov.Reg(asm.R4, asm.R2), asm.Add.Imm(asm.R4, outerLength), asm.JGT.Reg(asm.R4, asm.R3, "pass"),
		asm.LoadMem(asm.R4, asm.R2, 12, asm.Half), asm.JNE.Imm(asm.R4, 0x0008, "pass"),
		asm.LoadMem(asm.R4, asm.R2, 23, asm.Byte), asm.JNE.Imm(asm.R4, int32(packet.ProtocolUDP), "pass"),
		asm.LoadMem(asm.R4, asm.R2, 36, asm.Half), asm.JNE.Imm(asm.R4, int32(port<<8|port>>8), "pass"),
		asm.LoadMapPtr(asm.R1, s.sockets.FD()), asm.Mov.Imm(asm.R2, 0), asm.Mov.Imm(asm.R3, xdpPass), asm.FnRedirectMap.Call(), asm.Return(),
		asm.Mov.Imm(asm.R0, xdpPass).WithSymbol("pass"), asm.Return(),
	}})
	if err != nil {
		return err
	}
	s.attachment, err = link.AttachXDP(link.XDPOptions{Program: program, Interface: interfaceIndex, Flags: link.XDPDriverMode})
	return err
}

// Descriptor returns the socket's file descriptor, for a Poller.
func (s *XDPSocket) Descriptor() int { return s.fd }

// Read returns up to DefaultBatchSize datagrams, valid until the next Read.
func (s *XDPSocket) Read() (datagrams []Datagram, isDrained bool) {
	s.recycleFrames()
	consumer := s.receive.consumer.Load()
	count := min(s.receive.producer.Load()-consumer, DefaultBatchSize)
	s.datagrams = s.datagrams[:0]
	for index := range count {
		descriptor := s.receive.entries[(consumer+index)%xdpRingSize]
		frame := s.memory[descriptor.Addr:][:descriptor.Len]
		copy(s.ethernet[:], frame[6:12])
		copy(s.ethernet[6:], frame[:6])
		s.ethernet[12] = 0x08
		source := netip.AddrPortFrom(netip.AddrFrom4([4]byte(frame[26:])), binary.BigEndian.Uint16(frame[34:]))
		s.batch, s.datagrams = append(s.batch, descriptor.Addr), append(s.datagrams, Datagram{Data: frame[outerLength:], Source: source})
	}
	s.receive.consumer.Store(consumer + count)
	return s.datagrams, count < DefaultBatchSize
}

func (s *XDPSocket) recycleFrames() {
	producer := s.fill.producer.Load()
	recycle := func(address uint64) {
		s.fill.entries[producer%xdpRingSize] = address &^ (xdpFrameSize - 1)
		producer++
	}
	for _, address := range s.batch {
		if !s.isSent[address/xdpFrameSize] {
			recycle(address)
		}
		s.isSent[address/xdpFrameSize] = false
	}
	s.batch = s.batch[:0]
	consumer, end := s.completion.consumer.Load(), s.completion.producer.Load()
	for ; consumer != end; consumer++ {
		recycle(s.completion.entries[consumer%xdpRingSize])
	}
	s.completion.consumer.Store(consumer)
	s.fill.producer.Store(producer)
}

// Send queues a datagram of the last Read in place, without a UDP checksum. It returns false for any other datagram.
func (s *XDPSocket) Send(destination netip.AddrPort, datagram []byte) bool {
	offset := uint64(uintptr(unsafe.Pointer(&datagram[0])) - uintptr(unsafe.Pointer(&s.memory[0])))
	if offset >= uint64(len(s.memory)) {
		return false
	}
	offset -= outerLength
	udpLength := packet.UDPHeaderLength + len(datagram)
	headers := packet.AppendIPHeader(append(s.memory[offset:offset], s.ethernet[:]...), s.address.Addr(), destination.Addr(), packet.ProtocolUDP, packet.DefaultTTL, udpLength)
	binary.BigEndian.AppendUint64(headers, uint64(s.address.Port())<<48|uint64(destination.Port())<<32|uint64(udpLength)<<16)
	s.send.entries[s.sendProducer%xdpRingSize] = unix.XDPDesc{Addr: offset, Len: uint32(outerLength + len(datagram))}
	s.sendProducer++
	s.isSent[offset/xdpFrameSize] = true
	return true
}

// Flush sends the queued frames.
func (s *XDPSocket) Flush() {
	s.send.producer.Store(s.sendProducer)
	for s.send.consumer.Load() != s.sendProducer {
		_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), 0, 0, unix.MSG_DONTWAIT, 0, 0) // EAGAIN means that frames remain.
	}
}
