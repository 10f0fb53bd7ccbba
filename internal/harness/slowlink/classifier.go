package slowlink

import (
	"fmt"
	"hash/maphash"
	"net/netip"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/session/sessiontick"
)

// KindData is the first copy of a tenant's packet in a direction. Fathom adds all other kinds.
const KindData = "data"

// duplicateWindow is the time for which a tenant's packet is remembered at least.
const duplicateWindow = 30 * time.Second

var tickKinds = map[sessiontick.Kind]string{
	sessiontick.KindBundle: "tick bundle", sessiontick.KindTick: "tick", sessiontick.KindReceipts: "tick receipts",
	sessiontick.KindPadded: "tick padded", sessiontick.KindHint: "hint",
	sessiontick.KindLinkProbe: "link probe", sessiontick.KindLinkAnswer: "link answer",
}

var controlKinds = map[geneve.ControlType]string{
	geneve.ControlGatewayProbe: "gateway probe", geneve.ControlGatewayReply: "gateway reply",
	geneve.ControlVersionQuery: "version query", geneve.ControlVersionAnswer: "version answer",
	geneve.ControlPortQuery: "port query", geneve.ControlPortAnswer: "port answer",
	geneve.ControlRelay: "relayed message", geneve.ControlHostReply: "host reply", geneve.ControlDetour: "host probe",
	geneve.ControlFenceQuery: "fence query", geneve.ControlFenceAnswer: "fence answer",
	geneve.ControlNoFenceAnswer: "fence answer", geneve.ControlUplinkProbe: "uplink probe",
	geneve.ControlOutsideFragment: "outside fragment", geneve.ControlNameQuery: "name query",
	geneve.ControlFirstHostType: "direct probe", geneve.ControlFirstHostType + 1: "handoff",
	geneve.ControlFirstHostType + 2: "handoff answer", geneve.ControlHealthQuery: "health query",
	geneve.ControlPinRelease: "pin release", geneve.ControlOpenerReport: "opener report",
}

type tcpFlow struct{ source, destination netip.AddrPort }

type dataKey struct {
	hash, tenantID uint64
	direction      Direction
}

// Classifier names the kinds of packets. It is not safe for concurrent use.
type Classifier struct {
	// services names the protocol at each listening address of a server.
	services map[netip.AddrPort]string
	// sequenceEnds holds the highest sequence number that each flow has reached.
	sequenceEnds map[tcpFlow]uint32
	// recentData and olderData hold the tenants' packets since rotationTime, and of the window before it.
	recentData, olderData map[dataKey]bool
	rotationTime          time.Time
	seed                  maphash.Seed
}

// NewClassifier takes the result of a cluster's ListServices, or nil.
func NewClassifier(services map[netip.AddrPort]string) *Classifier {
	return &Classifier{services: services, sequenceEnds: map[tcpFlow]uint32{}, seed: maphash.MakeSeed()}
}

// ClassifyPacket returns the kind of an IPv4 packet.
func (c *Classifier) ClassifyPacket(now time.Time, packet []byte, direction Direction) string {
	var ip layers.IPv4
	if ip.DecodeFromBytes(packet, gopacket.NilDecodeFeedback) != nil {
		return "other"
	}
	source, _ := netip.AddrFromSlice(ip.SrcIP)
	destination, _ := netip.AddrFromSlice(ip.DstIP)
	var tcp layers.TCP
	var udp layers.UDP
	switch {
	case ip.Protocol == layers.IPProtocolTCP && tcp.DecodeFromBytes(ip.Payload, gopacket.NilDecodeFeedback) == nil:
		flow := tcpFlow{netip.AddrPortFrom(source, uint16(tcp.SrcPort)), netip.AddrPortFrom(destination, uint16(tcp.DstPort))}
		return "tcp " + c.services[flow.source] + c.services[flow.destination] + c.classifySegment(flow, &tcp)
	case ip.Protocol != layers.IPProtocolUDP || udp.DecodeFromBytes(ip.Payload, gopacket.NilDecodeFeedback) != nil:
		return "other"
	case c.services[netip.AddrPortFrom(destination, uint16(udp.DstPort))] == "raft":
		return "udp raft"
	default:
		return c.ClassifyDatagram(now, udp.Payload, direction)
	}
}

func (c *Classifier) classifySegment(flow tcpFlow, segment *layers.TCP) string {
	end := segment.Seq + uint32(len(segment.Payload))
	previousEnd, isKnown := c.sequenceEnds[flow]
	switch {
	case segment.SYN:
		c.sequenceEnds[flow] = end
		return " SYN"
	case segment.FIN || segment.RST:
		return " FIN, RST"
	case len(segment.Payload) == 0:
		return " ACK"
	case isKnown && int32(end-previousEnd) <= 0:
		return " retransmission"
	default:
		c.sequenceEnds[flow] = end
		return ""
	}
}

// ClassifyDatagram returns the kind of the UDP payload of a host, a frontend or a gateway.
func (c *Classifier) ClassifyDatagram(now time.Time, datagram []byte, direction Direction) string {
	if kind, isTick := sessiontick.GetKind(datagram); isTick {
		return tickKinds[kind]
	}
	var header geneve.Header
	if header.Decode(datagram) != nil {
		return "other"
	}
	isCheck := header.TenantID == 0 && header.Version != 0
	switch {
	case isCheck && (header.Control == geneve.ControlRelay || header.Control == geneve.ControlGatewayReply):
		return "underlay check"
	case controlKinds[header.Control] != "":
		return controlKinds[header.Control]
	case header.Control != geneve.ControlNone:
		return fmt.Sprintf("control type %d", header.Control)
	case header.Flags&geneve.FlagReturned != 0:
		return "data returned"
	case c.recordData(now, dataKey{maphash.Bytes(c.seed, datagram[geneve.HeaderLength:]), header.TenantID, direction}):
		return "data duplicate"
	default:
		return KindData
	}
}

func (c *Classifier) recordData(now time.Time, key dataKey) (isDuplicate bool) {
	if c.recentData == nil || now.Sub(c.rotationTime) > duplicateWindow {
		c.olderData, c.recentData, c.rotationTime = c.recentData, map[dataKey]bool{}, now
	}
	isDuplicate = c.recentData[key] || c.olderData[key]
	c.recentData[key] = true
	return isDuplicate
}
