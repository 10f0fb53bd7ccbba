//go:build !race

package connections

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/conntrack"
	agentcore "fathom.example/fathom/internal/agent/core"
	gatewaycore "fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/network/packet"
)

const (
	tenantID   = 0x101
	backendTag = 1
	// servicePort is that of DNS, whose answered queries give up their NAT ports.
	servicePort = 53

	firstNATPort, natPortCount = 2048, 32

	underlayDelay = time.Millisecond
	outsideDelay  = 5 * time.Millisecond
)

var (
	gatewayAddress = netip.MustParseAddrPort("192.0.2.100:6081")

	internalBalancerAddress = netip.MustParseAddr("10.0.0.100")
	natAddress              = netip.MustParseAddr("203.0.113.1")
	clientPublicAddress     = netip.MustParseAddr("203.0.113.2")
	publicBalancerAddress   = netip.MustParseAddr("203.0.113.3")
	outsideAddress          = netip.MustParseAddr("198.51.100.1")

	balancers = []*balancer.Balancer{
		{ID: tenantID + 20<<8, Address: internalBalancerAddress, Protocol: packet.ProtocolTCP},
		{ID: tenantID + 21<<8, Address: internalBalancerAddress, Protocol: packet.ProtocolUDP},
		{
			ID: tenantID + 22<<8, Address: publicBalancerAddress, Protocol: packet.ProtocolTCP,
			PublicAddressID: tenantID + 23<<8, ReservationID: getReservationID(publicBalancerAddress),
		},
	}
)

func getReservationID(address netip.Addr) uint64 { return uint64(address.As4()[3]) << 8 }

// port is a guest with its settings.
type port struct {
	agenttest.Port
	guest        *endpointHost
	host         *host
	boundVersion uint64

	isBackend, isDraining, hasNAT, hasPublicAddress bool
	// removedAt is when the port last lost its backend tag or its public address.
	removedAt time.Duration
	// observePacket, if set, gets each packet that the port's host takes from the guest or delivers to it.
	observePacket func(data []byte)
}

// network is one tenant, whose rules allow everything, on hosts and an uplink that apply each change at once.
type network struct {
	virtualClock
	t         *testing.T
	random    *rand.Rand
	lossRate  float64
	state     *gatewaytest.Network
	forwarder *gatewaycore.Forwarder
	pollTimer tcpip.Timer

	hosts    []*host
	client   *port
	backends []*port
	outside  *endpointHost
}

func newNetwork(t *testing.T, seed uint64) *network {
	n := &network{t: t, random: rand.New(rand.NewPCG(seed, 0)), state: gatewaytest.NewNetwork(1)}
	n.now = time.Hour
	gateway := gatewaycore.NewGateway(gatewaycore.Config{State: n.state.State})
	gateway.SetServing(true)
	gateway.SetUplinkStatus(n.Now(), gatewaycore.UplinkStatus{IsOpen: true, Address: gatewayAddress})
	n.forwarder = gateway.NewForwarder(n)
	n.forwarder.SetUplink(uplink{n})
	n.pollTimer = n.AfterFunc(0, n.pollGateway)
	n.createResources()
	n.outside = n.startEndpointHost(outsideAddress, func(data []byte) {
		n.transmitPacket(outsideDelay, func() {
			n.forwarder.ReceiveInbound(n.Now(), []packet.Datagram{{Data: append(make([]byte, geneve.HeaderLength), data...)}}, false)
			n.pollGateway()
		})
	})
	for index := range byte(5) {
		added := &host{network: n, id: uint64(index+1) << 8, address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1 + index}), 6081)}
		added.timer = n.AfterFunc(0, func() { added.callMachine(func() { added.machine.HandleTimers(n.now, added) }) })
		n.state.PutHost(model.Host{ID: added.id, UnderlayAddress: added.address})
		n.hosts = append(n.hosts, added)
	}
	n.client = n.createPort(0, &port{hasNAT: true})
	for index := range byte(3) {
		n.backends = append(n.backends, n.createPort(1+index, &port{isBackend: true}))
	}
	for _, h := range n.hosts {
		h.startAgent()
	}
	return n
}

func (n *network) createResources() {
	const poolID = 100 << 8
	n.state.CommitRegistryResources(resource.NewPut(external.PoolKind, poolID, &external.Pool{
		Name: "default", Prefix: netip.PrefixFrom(natAddress, 24).Masked(), PrivateDestinations: []netip.Prefix{netip.PrefixFrom(outsideAddress, 32)},
	}))
	for _, address := range []netip.Addr{natAddress, clientPublicAddress, publicBalancerAddress} {
		n.state.CommitRegistryResources(resource.NewPut(external.ReservationKind, getReservationID(address),
			&external.Reservation{PoolID: poolID, Prefix: netip.PrefixFrom(address, 32), TenantID: tenantID}))
	}
	n.state.Commit(tenantID,
		gatewaytest.PutRoute(model.Route{ID: tenantID + 10<<8, Prefix: netip.PrefixFrom(internalBalancerAddress, 24).Masked(), Subnet: true}),
		gatewaytest.PutRule(&statev1.Rule{Id: tenantID + 11<<8}))
	for _, template := range balancers {
		created := *template
		created.BackendTag = backendTag
		n.state.Commit(tenantID, resource.WrapMutation(resource.NewPut(balancer.Kind, created.ID, &created)))
	}
}

func (n *network) createPort(index byte, p *port) *port {
	p.Port = agenttest.Port{TenantID: tenantID, ID: tenantID + uint64(1+index)<<8, Address: netip.AddrFrom4([4]byte{10, 0, 0, 10 + index})}
	p.guest = n.startEndpointHost(p.Address, func(data []byte) {
		h := p.host
		if p.observePacket != nil {
			p.observePacket(data)
		}
		h.callMachine(func() { h.machine.SendPackets(n.now, p.ID, [][]byte{data}, h) })
	})
	n.movePort(p, n.hosts[index])
	return p
}

func (n *network) listPorts() []*port { return append([]*port{n.client}, n.backends...) }

func (n *network) getVersion() uint64 { return n.state.State.GetTenant(tenantID).Version() }

func (n *network) movePort(p *port, destination *host) {
	p.host, p.boundVersion = destination, n.getVersion()+1
	p.Generation++
	n.commitPort(p)
}

// commitPort applies the settings of p to the gateway and to the running hosts.
func (n *network) commitPort(p *port) {
	if *isTraced {
		fmt.Printf("%v change of %v: host %v, backend %t, draining %t, public %t\n", n.now, p.Address, p.host.address, p.isBackend, p.isDraining, p.hasPublicAddress)
	}
	var tags []uint32
	if p.isBackend {
		tags = []uint32{backendTag}
	}
	var mappings []external.Mapping
	if p.hasPublicAddress {
		mappings = append(mappings, external.Mapping{ReservationID: getReservationID(clientPublicAddress), Public: clientPublicAddress, Private: p.Address})
	}
	if p.hasNAT {
		mappings = append(mappings, external.Mapping{
			ReservationID: getReservationID(natAddress), Public: natAddress, Private: p.Address, NATID: 1, FirstPort: firstNATPort, PortCount: natPortCount,
		})
	}
	n.state.Commit(tenantID,
		gatewaytest.PutPort(&statev1.Port{
			Id: p.ID, HostId: p.host.id, Generation: p.Generation, BoundVersion: p.boundVersion, Mac: make([]byte, 6), TagIds: tags, Draining: p.isDraining,
		}, p.Address),
		resource.WrapMutation(resource.NewPut(balancer.BackendKind, p.ID, &balancer.Backend{TagIDs: tags})),
		resource.WrapMutation(resource.NewPut(external.AccessKind, p.ID, &external.Access{Mappings: mappings})))
	for _, h := range n.hosts {
		h.callMachine(h.replaceSlice)
	}
}

func (p *port) describeToHost() *sessionv1.Port {
	message := p.BuildMessage()
	message.BoundVersion, message.Draining = p.boundVersion, p.isDraining
	for _, served := range balancers {
		if p.isBackend {
			message.Balancers = append(message.Balancers, &sessionv1.Balancer{
				Id: served.ID, Address: served.Address.AsSlice(), IsPublic: served.IsPublic(), Protocol: uint32(served.Protocol),
			})
		}
	}
	if p.hasNAT {
		message.ExternalAccess = &sessionv1.ExternalAccess{NatAddress: natAddress.AsSlice(), NatFirstPort: firstNATPort, NatPortCount: natPortCount}
	}
	if p.hasPublicAddress {
		message.ExternalAccess.PublicAddresses = [][]byte{clientPublicAddress.AsSlice()}
	}
	return message
}

// transmitPacket calls deliver after delay, unless the link loses the packet.
func (n *network) transmitPacket(delay time.Duration, deliver func()) {
	if n.random.Float64() >= n.lossRate {
		n.AfterFunc(delay, deliver)
	}
}

// sendDatagram loses no control message, since a late handoff is a documented cause of resets.
func (n *network) sendDatagram(datagram packet.Datagram, destination netip.AddrPort) {
	deliver := func() {
		if destination == gatewayAddress {
			n.forwarder.Receive(n.Now(), []packet.Datagram{datagram})
			n.pollGateway()
			return
		}
		h := n.hosts[destination.Addr().As4()[3]-1]
		h.callMachine(func() { h.machine.ReceiveDatagram(n.now, datagram, h) })
	}
	if geneve.ControlType(datagram.Data[geneve.OffsetControl]) == geneve.ControlNone {
		n.transmitPacket(underlayDelay, deliver)
	} else {
		n.AfterFunc(underlayDelay, deliver)
	}
}

func (n *network) pollGateway() {
	if dueAt := n.forwarder.Poll(n.Now()); !dueAt.IsZero() {
		n.pollTimer.Reset(max(dueAt.Sub(n.Now()), time.Microsecond))
	}
}

// Send implements the gateway's Output.
func (n *network) Send(destination netip.AddrPort, datagram []byte) {
	n.sendDatagram(packet.Datagram{Source: gatewayAddress, Data: slices.Clone(datagram)}, destination)
}

// Flush implements the gateway's Output and Uplink.
func (*network) Flush() {}

type uplink struct{ *network }

// Send implements the gateway's Uplink.
func (u uplink) Send(data []byte, _ bool) {
	data = slices.Clone(data)
	u.transmitPacket(outsideDelay, func() { u.outside.receivePacket(data) })
}

// host drives one agent's state machine, and acts as its frontend.
type host struct {
	network *network
	id      uint64
	address netip.AddrPort
	// machine is nil while the agent is down.
	machine     *agentcore.Machine
	timer       tcpip.Timer
	disk        agentcore.SavedState
	connections conntrack.MemoryStorage
	codec       geneve.Codec
	// sealed are the datagrams of the current Transmission, which has not filled them yet.
	sealed []func()
}

// callMachine runs call if the agent is running, and then sets the agent's timer.
func (h *host) callMachine(call func()) {
	if h.machine == nil {
		return
	}
	call()
	if deadline := h.machine.NextDeadline(); deadline != 0 {
		h.timer.Reset(deadline - h.network.now)
	}
}

func (h *host) startAgent() {
	h.machine = agentcore.NewMachine(agentcore.Config{ConnectionStorage: &h.connections, ConnectionLimit: conntrack.DefaultLimit})
	require.NoError(h.network.t, h.machine.Restore(h.network.now, h.disk))
	h.callMachine(h.replaceSlice)
}

func (h *host) replaceSlice() {
	n := h.network
	slice := agenttest.BuildSlice(n.getVersion(), []netip.AddrPort{gatewayAddress})
	slice.Versions, slice.PacketKeys.Keys[0].Secret = []uint64{tenantID, n.getVersion(), 0}, n.state.State.Registry.PacketKeys().Keys[0].Secret
	knownPorts := h.machine.ListPorts()
	for _, p := range n.listPorts() {
		h.machine.SetAttached(n.now, p.ID, p.host == h, h)
		if p.host == h {
			slice.Ports = append(slice.Ports, p.describeToHost())
		} else if index := slices.IndexFunc(knownPorts, func(known *agentcore.Port) bool { return known.ID == p.ID }); index >= 0 {
			slice.Departures = append(slice.Departures, &sessionv1.Departure{
				TenantId: tenantID, PortId: p.ID, Generation: knownPorts[index].Generation, Version: n.getVersion(),
				NewHostAddress: netipcodec.Encode(p.host.address), NewGeneration: p.Generation,
			})
		}
	}
	h.machine.StartSession(nil)
	_, err := h.machine.ApplyUpdate(n.now, slice, h)
	require.NoError(n.t, err)
	if changed := h.machine.BeginSave(new(agentcore.Saver)); changed.Slice != nil {
		h.disk = changed
	}
	h.machine.FinishSave()
}

// Transmit implements the agent's Output.
func (h *host) Transmit(transmission agentcore.Transmission) {
	transmission.Seal(&h.codec, h)
	for _, send := range h.sealed {
		send()
	}
	h.sealed = nil
}

// AllocateDatagram implements the agent's DatagramAllocator.
func (h *host) AllocateDatagram(destination netip.AddrPort, length int) []byte {
	datagram := packet.Datagram{Source: h.address, Data: make([]byte, length)}
	h.sealed = append(h.sealed, func() { h.network.sendDatagram(datagram, destination) })
	return datagram.Data
}

// DeliverPacket implements the agent's Output.
func (h *host) DeliverPacket(portID uint64, delivery agentcore.Delivery) {
	ports, data := h.network.listPorts(), slices.Clone(delivery.Packet)
	receiver := ports[slices.IndexFunc(ports, func(p *port) bool { return p.ID == portID })]
	if receiver.observePacket != nil {
		receiver.observePacket(data)
	}
	h.network.AfterFunc(guestDelay, func() { receiver.guest.receivePacket(data) })
}

// SendSessionDatagram implements the agent's Output.
func (*host) SendSessionDatagram(netip.AddrPort, []byte) {}

// RecordPathChange implements the agent's Output.
func (*host) RecordPathChange(agentcore.PathChange) {}
