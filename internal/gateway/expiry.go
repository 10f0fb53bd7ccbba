package gateway

import (
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/base/expirylog"
	"fathom.example/fathom/internal/network/geneve"
)

// maxDatagramAge is the time after which a datagram that waited for a stalled worker is dropped. Its sender has left the
// gateway by then, and it would arrive long after its retransmissions, decided by rules that may have changed twice.
const maxDatagramAge = time.Second

const (
	// AF_XDP frames have no arrival time, so their worker wakes after maxXDPIdleTime to tell a stall from idleness.
	maxXDPIdleTime     = 500 * time.Millisecond
	maxXDPDropDuration = 100 * time.Millisecond
)

// readArrivalTime returns when the kernel received the datagram that was last read or peeked from a UDP socket. The first
// call fails, and makes the kernel record these times.
func readArrivalTime(descriptor int) (arrivedAt time.Time, isKnown bool) {
	var stamp unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&stamp)))
	return time.Unix(stamp.Unix()), errno == 0
}

// startBatch is called before each batch. It drops what has expired if the previous one started over the maximum age ago.
func (w *worker) startBatch(now time.Time) {
	idleTime := now.Sub(w.output.now)
	isFirst := w.output.now.IsZero()
	maxAge := w.starvation.getMaxDatagramAge(now)
	w.output.startBatch(now, maxAge)
	if idleTime > maxAge {
		w.forwarder.DropBacklog()
		w.dropExpiredDatagrams(now, maxAge)
	}
	// An uplink's queue is among these. Its packets name no tenant, so their limit must stay below an address's quarantine.
	if !isFirst && idleTime > maxDatagramAge+maxXDPIdleTime {
		w.dropXDPFrames()
	}
}

// dropXDPFrames empties the AF_XDP queues. It stops after maxXDPDropDuration, because a flood may never let one drain.
func (w *worker) dropXDPFrames() {
	for _, queue := range w.queues[1:] {
		for startedAt := time.Now(); time.Since(startedAt) < maxXDPDropDuration; {
			datagrams, isDrained, err := queue.Read()
			w.forwarder.CountExpiredDrops(0, uint64(len(datagrams)))
			if isDrained || err != nil {
				break
			}
		}
	}
}

// dropExpiredDatagrams drops the datagrams of the UDP socket that are older than maxAge.
func (w *worker) dropExpiredDatagrams(now time.Time, maxAge time.Duration) {
	start := make([]byte, geneve.HeaderLength+1)
	for descriptor := w.udp.Descriptor(); ; {
		length, sender, err := unix.Recvfrom(descriptor, start, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		arrivedAt, isKnown := readArrivalTime(descriptor)
		if err != nil || !isKnown || now.Sub(arrivedAt) <= maxAge {
			return
		}
		_, _ = unix.Read(descriptor, start) // The next peek finds any error.
		w.forwarder.CountExpiredDrops(0, 1)
		var header geneve.Header
		if w.expiredPackets != nil && header.Decode(start[:length]) == nil && header.Control == geneve.ControlNone {
			w.expiredPackets.AddPacket(arrivedAt, expirylog.Packet{
				Sender: header.GetReplyAddress(convertSocketAddress(sender)), TenantID: header.TenantID,
				SourcePortID: header.Source.PortID, HopCount: header.HopCount, IsReturned: header.Flags&geneve.FlagReturned != 0,
			})
		}
	}
}

func convertSocketAddress(address unix.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return netip.AddrPort{}
}

// RecordExpiredPackets must precede Run.
func (d *Datapath) RecordExpiredPackets(log *expirylog.Log) {
	for _, w := range d.workers {
		w.expiredPackets = log
	}
}
