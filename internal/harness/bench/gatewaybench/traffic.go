package gatewaybench

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/model/ruleset/rulesettest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	smallPacketLength = 64
	// Of every 10 flows, 3 are replies and 1 follows a route.
	replyFlowsInTen  = 3
	routedFlowsInTen = 1
	ephemeralPort    = 40000
)

// Case is one kind of traffic.
type Case struct {
	Name string
	// FlowsPerPort gives the number of flows, relative to the fleet's ports; 0 means fewFlowCount.
	FlowsPerPort float64
	// PacketLength is that of the tenant's IP packet.
	PacketLength int
	// BurstLength is the number of packets that a flow sends in one UDP_SEGMENT message.
	BurstLength int
	// HasLargePolicy puts all flows in the tenant with 1,000 rules and routes; half of them are routed.
	HasLargePolicy bool
	// RuleCount, if positive, puts all flows in a tenant of its own with that many rules of RuleShape.
	RuleCount int
	RuleShape rulesettest.Shape
}

const fewFlowCount = 8

// Cases lists every Case.
var Cases = []Case{
	{Name: "many-small", FlowsPerPort: 0.5, PacketLength: smallPacketLength, BurstLength: 1},
	{Name: "many-full", FlowsPerPort: 0.5, PacketLength: geneve.TenantMTU, BurstLength: 1},
	{Name: "policy-small", FlowsPerPort: 0.5, PacketLength: smallPacketLength, BurstLength: 1, HasLargePolicy: true},
	{Name: "few-small-1", PacketLength: smallPacketLength, BurstLength: 1},
	{Name: "few-small-8", PacketLength: smallPacketLength, BurstLength: 8},
	{Name: "few-small-32", PacketLength: smallPacketLength, BurstLength: 32},
	{Name: "few-full-1", PacketLength: geneve.TenantMTU, BurstLength: 1},
	{Name: "few-full-8", PacketLength: geneve.TenantMTU, BurstLength: 8},
	{Name: "few-full-32", PacketLength: geneve.TenantMTU, BurstLength: 32},
	newRuleCase(rulesettest.BlockList, 10),
	newRuleCase(rulesettest.BlockList, 2000),
	newRuleCase(rulesettest.Nested, 10),
	newRuleCase(rulesettest.Nested, 2000),
}

func newRuleCase(shape rulesettest.Shape, ruleCount int) Case {
	return Case{
		Name: fmt.Sprintf("%s-%d", shape.Name, ruleCount), FlowsPerPort: 0.5,
		PacketLength: smallPacketLength, BurstLength: 1, RuleCount: ruleCount, RuleShape: shape,
	}
}

// ListCaseNames returns the names of Cases.
func ListCaseNames() (names []string) {
	for _, listed := range Cases {
		names = append(names, listed.Name)
	}
	return names
}

func findCase(name string) (Case, error) {
	if index := slices.Index(ListCaseNames(), name); index >= 0 {
		return Cases[index], nil
	}
	return Case{}, fmt.Errorf("cases has %q: expected some of %v", name, ListCaseNames())
}

// flow is a permitted one-way UDP flow.
type flow struct {
	tenantID, sourcePortID uint64
	// openerPortID is 0 unless the flow is a reply.
	openerPortID        uint64
	source, destination [4]byte
	servicePort         uint16
	// sinkPort is the UDP port of the destination host.
	sinkPort uint16
}

func (f *fleet) createFlows(traffic Case) []flow {
	flows := make([]flow, max(int(traffic.FlowsPerPort*float64(len(f.portTenants))), fewFlowCount))
	for index := range flows {
		tenant := &f.tenants[f.portTenants[f.random.IntN(len(f.portTenants))]]
		routedCount := routedFlowsInTen
		if traffic.RuleCount > 0 {
			tenant = f.getShapedTenant(traffic)
			routedCount = 0
		}
		if traffic.HasLargePolicy {
			tenant = &f.tenants[0]
			routedCount = 5
		}
		sourceIndex := f.random.IntN(tenant.portCount)
		destinationIndex := f.random.IntN(tenant.portCount)
		created := flow{
			tenantID:     tenant.id,
			sourcePortID: tenant.getPortID(sourceIndex),
			servicePort:  uint16(2 + 2*f.random.IntN(maxRulePort/2)),
		}
		source := getPortAddress(sourceIndex)
		destination := getPortAddress(destinationIndex)
		if index%10 < routedCount {
			destination = getRoutePrefix(f.random.IntN(tenant.routeCount)).Addr().Next()
		} else if index%10 >= 10-replyFlowsInTen {
			created.openerPortID = tenant.getPortID(destinationIndex)
		}
		path := policy.Resolve(f.State.GetTenant(tenant.id), created.sourcePortID, source, destination)
		host, _ := f.State.Registry.Host(path.Destination.HostID())
		created.source = source.As4()
		created.destination = destination.As4()
		created.sinkPort = host.UnderlayAddress.Port()
		flows[index] = created
	}
	return flows
}

// writeDatagram fills datagram with one sealed packet of the flow. Its last two bytes are the sink's
// port, for the bare forwarder. The other payload bytes are left as they are.
func (f *flow) writeDatagram(codec *geneve.Codec, ring *geneve.KeyRing, datagram []byte) {
	header := geneve.Header{
		TenantID: f.tenantID, Version: 1, Source: geneve.Binding{PortID: f.sourcePortID, Generation: 1},
		Service: geneve.Service{Protocol: packet.ProtocolUDP, Port: f.servicePort},
	}
	sourcePort := uint16(ephemeralPort)
	if f.openerPortID != 0 {
		header.Flags = geneve.FlagReply
		header.OpenerPortID = f.openerPortID
		header.OpenerService = header.Service
		sourcePort = f.servicePort
		header.Service.Port = ephemeralPort
	}
	f.writePacket(datagram[geneve.HeaderLength:], sourcePort, header.Service.Port)
	codec.Seal(ring, &header, datagram)
}

func (f *flow) writePacket(data []byte, sourcePort, destinationPort uint16) {
	segmentLength := len(data) - packet.IPv4HeaderLength
	headers := packet.AppendIPHeader(
		data[:0], netip.AddrFrom4(f.source), netip.AddrFrom4(f.destination), packet.ProtocolUDP, packet.DefaultTTL,
		segmentLength,
	)
	binary.BigEndian.PutUint64(
		data[len(headers):], uint64(sourcePort)<<48|uint64(destinationPort)<<32|uint64(segmentLength)<<16,
	)
	binary.BigEndian.PutUint16(data[len(data)-2:], f.sinkPort)
}

func getSinkPort(datagram []byte) uint16 { return binary.BigEndian.Uint16(datagram[len(datagram)-2:]) }
