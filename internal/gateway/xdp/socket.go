package xdp

import (
	"encoding/binary"
	"net/netip"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

const (
	frameSize = 2048
	// receiveFrameCount covers a pause of 50 ms at the forwarding rate of one core.
	receiveFrameCount = 16384
	sendFrameCount    = 1024
	// maxReceivedFrameLength leaves the kernel its headroom in a frame. Longer frames go to the UDP socket.
	maxReceivedFrameLength = frameSize - unix.XDP_PACKET_HEADROOM
	// firstSourcePort starts the dynamic range, from which flows get their outer source ports.
	firstSourcePort = 49152
)

// Byte offsets in a frame with Ethernet, IPv4 and UDP headers.
const (
	offsetEtherType       = 12
	offsetIPHeader        = 14
	offsetFragment        = 20
	offsetProtocol        = 23
	offsetSourceIP        = 26
	offsetDestinationIP   = 30
	offsetUDPHeader       = 34
	offsetDestinationPort = 36
	offsetUDPLength       = 38
	headersLength         = offsetUDPHeader + packet.UDPHeaderLength
)

// Socket is the AF_XDP socket of one queue. It is not safe for concurrent use, except for ReadStatistics.
type Socket struct {
	// hasTransmitQueue is false if the interface has only a receive queue with the socket's index. The kernel then
	// never sends the socket's frames.
	hasTransmitQueue bool

	device   *Device
	fd       int
	mappings [][]byte
	frames   []byte

	fill, completion ring[uint64]
	receive, send    ring[unix.XDPDesc]
	// fillPosition and sendPosition are the producer positions, including the entries that the kernel does not have yet.
	fillPosition, sendPosition uint32
	// freeFrames has the offsets in frames that Send may use.
	freeFrames     []uint64
	datagrams      []packet.Datagram
	sendErrorCount atomic.Uint64
}

// Descriptor returns the file descriptor, for underlay.Poller.AddDescriptor.
func (s *Socket) Descriptor() int { return s.fd }

// Read is underlay.Reader.Read. It does not verify checksums, so the caller must authenticate the datagrams.
func (s *Socket) Read() (datagrams []packet.Datagram, isDrained bool, err error) {
	// The frames of the previous batch go back to the kernel.
	s.fill.producer.Store(receiveFrameCount + s.fillPosition)
	position := s.receive.consumer.Load()
	count := min(s.receive.producer.Load()-position, underlay.DefaultBatchSize)
	s.datagrams = s.datagrams[:0]
	for index := range count {
		descriptor := s.receive.getEntry(position + index)
		*s.fill.getEntry(s.fillPosition) = descriptor.Addr &^ (frameSize - 1)
		s.fillPosition++
		frame := s.frames[descriptor.Addr:][:descriptor.Len]
		end := offsetUDPHeader + int(binary.BigEndian.Uint16(frame[offsetUDPLength:]))
		if end < headersLength || end > len(frame) {
			end = headersLength // The caller counts an empty datagram as malformed.
		}
		sourceAddress := netip.AddrFrom4([4]byte(frame[offsetSourceIP:]))
		s.datagrams = append(s.datagrams, packet.Datagram{
			Data:   frame[headersLength:end:end],
			Source: netip.AddrPortFrom(sourceAddress, binary.BigEndian.Uint16(frame[offsetUDPHeader:])),
			ECN:    packet.GetECN(frame[offsetIPHeader:]),
		})
	}
	s.receive.consumer.Store(position + count)
	return s.datagrams, count < underlay.DefaultBatchSize, nil
}

// ReadFillRatio returns the used share of the receive queue.
func (s *Socket) ReadFillRatio() (float64, error) {
	return float64(s.receive.producer.Load()-s.receive.consumer.Load()) / receiveFrameCount, nil
}

// Send queues a copy of datagram, without a UDP checksum. It returns false if the caller must send it
// through the kernel instead: the next hop is unknown, the datagram exceeds the MTU, or no frame is free.
func (s *Socket) Send(destination netip.AddrPort, datagram []byte) bool {
	if !s.hasTransmitQueue {
		return false
	}
	device := s.device
	udpLength := packet.UDPHeaderLength + len(datagram)
	mac, isKnown := device.nextHops.Load().findMAC(destination.Addr())
	if !isKnown || len(s.freeFrames) == 0 || packet.IPv4HeaderLength+udpLength > device.link.MTU ||
		headersLength+len(datagram) > frameSize {
		return false
	}
	offset := s.freeFrames[len(s.freeFrames)-1]
	s.freeFrames = s.freeFrames[:len(s.freeFrames)-1]
	frame := append(append(s.frames[offset:offset], mac[:]...), device.link.HardwareAddr...)
	frame = binary.BigEndian.AppendUint16(frame, unix.ETH_P_IP)
	frame = packet.AppendIPHeader(
		frame, device.address.Addr(), destination.Addr(), packet.ProtocolUDP, packet.DefaultTTL, udpLength,
	)
	outer := geneve.GetOuterFields(datagram)
	packet.SetECN(frame[offsetIPHeader:], outer.ECN)
	sourcePort := device.address.Port()
	if outer.SourcePortIndex != 0 {
		sourcePort = firstSourcePort + uint16(outer.SourcePortIndex)
	}
	frame = binary.BigEndian.AppendUint64(frame, uint64(sourcePort)<<48|uint64(destination.Port())<<32|uint64(udpLength)<<16)
	*s.send.getEntry(s.sendPosition) = unix.XDPDesc{Addr: offset, Len: uint32(len(append(frame, datagram...)))}
	s.sendPosition++
	return true
}

// HasUnsentFrames reports whether Flush must be called again, because the interface's queue was full.
func (s *Socket) HasUnsentFrames() bool { return s.send.consumer.Load() != s.sendPosition }

// Flush hands the queued frames to the interface for as long as it accepts them.
func (s *Socket) Flush() {
	s.send.producer.Store(s.sendPosition)
	for isProgressing := true; isProgressing && s.HasUnsentFrames(); {
		position := s.send.consumer.Load()
		// One call sends a limited number of frames. EBUSY means that the driver dropped one.
		if _, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), 0, 0, unix.MSG_DONTWAIT, 0, 0); errno == unix.EBUSY {
			s.sendErrorCount.Add(1)
		}
		isProgressing = s.send.consumer.Load() != position
	}
	position := s.completion.consumer.Load()
	end := s.completion.producer.Load()
	for ; position != end; position++ {
		s.freeFrames = append(s.freeFrames, *s.completion.getEntry(position))
	}
	s.completion.consumer.Store(position)
}

// ReadStatistics returns the loss counters.
func (s *Socket) ReadStatistics() (underlay.Statistics, error) {
	var counters unix.XDPStatistics
	length := uint32(unsafe.Sizeof(counters))
	if _, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_XDP, unix.XDP_STATISTICS,
		uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&length)), 0); errno != 0 {
		return underlay.Statistics{}, os.NewSyscallError("get XDP_STATISTICS", errno)
	}
	return underlay.Statistics{
		OverflowCount:  uint32(counters.Rx_dropped + counters.Rx_ring_full),
		SendErrorCount: s.sendErrorCount.Load(),
	}, nil
}
