// Package history writes and reads the record of a run: API calls, version
// reports, packet sends and deliveries, faults and clock offsets.
//
// A history is a directory of files named *.fhr, each written by one process.
// A file is the 8 bytes "FATHOMH" and the format version (1), then blocks:
//
//	kind (1 byte) | payload length (4 bytes, big endian) | payload (one zstd frame with checksum)
//
// The first block is a simv1.Header and the last one holds the end time as a varint.
// A file without an end block belongs to a killed process, and is valid up to
// its last complete block. An event block is a simv1.EventBatch. Report and
// packet blocks are tables of integers: the row count as a uvarint, then column
// after column, each value as the zigzag varint of its difference from the
// value above it. Rows are sorted by tenant or flow, which makes the differences small.
//
// Times are Unix nanoseconds on the writer's clock. Tables store microseconds.
package history

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// Report is one tenant's entry in a version report, at the time the host sent it.
// The reports of one host and tenant keep their order in a file.
type Report struct {
	Time     int64
	TenantID uint64
	Version  uint64
	// Host is K for the host named "host-K".
	Host uint32
	// Initial marks the host's last report from before the recording started.
	// Time is then the start of the recording.
	Initial bool
}

// Path is the route by which a packet reached the destination host.
type Path uint8

const (
	// PathGateway is the default path. It includes packets that a host returned to a gateway.
	PathGateway Path = iota
	// PathDirect is from host to host, by a direct rule.
	PathDirect
)

// String returns "gateway" or "direct".
func (p Path) String() string {
	if p == PathDirect {
		return "direct"
	}
	return "gateway"
}

// Endpoint is a simulated VM: a port's attachment on a host.
type Endpoint struct {
	TenantID uint64
	PortID   uint64
	Host     uint32
}

// Send is one packet that a VM passed to its host. The payload of the packet
// carries all these fields, so they are independent of any header.
type Send struct {
	FlowID uint64
	// Time is taken before the host sees the packet.
	Time   int64
	Sender Endpoint
	// Sequence numbers the packets of a flow from 0. A reply or a forwarded
	// packet has the number of the packet that caused it.
	Sequence uint32
	// Reply marks an echo: the flow's addresses and ports are swapped.
	Reply bool
	// Hop counts the VMs that forwarded the packet, Sender included.
	Hop uint8
	// Refused marks a packet that the host did not accept, because it was stopped or did not have the port.
	Refused bool
}

// Delivery is one packet that a host passed to a VM.
type Delivery struct {
	// Send is read from the payload. Its Time is on the sender's clock.
	Send     Send
	Time     int64
	Receiver Endpoint
	Path     Path
	// ReplySource is the source address that a reply had at a VM, as netip.Addr.As16 returns it. It is zero if that was not recorded.
	ReplySource [16]byte
}

// GetDestination returns the destination address of packet number sequence of a
// flow with the given first address and destination_count. The addition wraps in the low 32 bits.
func GetDestination(first netip.Addr, destinationCount, sequence uint32) netip.Addr {
	if destinationCount <= 1 {
		return first
	}
	bytes := first.As16()
	binary.BigEndian.PutUint32(bytes[12:], binary.BigEndian.Uint32(bytes[12:])+sequence%destinationCount)
	if first.Is4() {
		return netip.AddrFrom16(bytes).Unmap()
	}
	return netip.AddrFrom16(bytes)
}

// MaxFlowDuration is the duration of a flow that has no limit.
const MaxFlowDuration = 365 * 24 * time.Hour

// GetDueTime returns the due time of the packet of flow with the given sequence number, or false if
// the flow ends before it.
func GetDueTime(flow *simv1.Flow, sequence uint32) (int64, bool) {
	if sequence >= cmp.Or(flow.PacketCount, math.MaxUint32) {
		return 0, false
	}
	offset := float64(sequence) * float64(time.Second) / flow.PacketsPerSecond
	if flow.OnPeriod > 0 {
		offset += math.Floor(offset/float64(flow.OnPeriod)) * float64(flow.OffPeriod)
	}
	return flow.StartTime + int64(offset), offset < float64(cmp.Or(flow.Duration, int64(MaxFlowDuration)))
}
