// Package firewall tests the stateful firewall as a whole: the state machines of hosts and a gateway exchange packets
// in virtual time. One test compares their verdicts with those of nftables, and needs root.
package firewall

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/conntrack"
	agentcore "fathom.example/fathom/internal/agent/core"
	gatewaycore "fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/network/packet"
)

const (
	tenantID        = 0x101
	connectionLimit = 1000
)

var gatewayAddress = netip.MustParseAddrPort("192.0.2.100:6081")

// family holds the tenant's subnet and a routed prefix in one address family.
type family struct {
	name            string
	subnet, outside netip.Prefix
}

var families = []family{
	{"IPv4", netip.MustParsePrefix("10.0.0.0/24"), netip.MustParsePrefix("198.51.100.0/24")},
	{"IPv6", netip.MustParsePrefix("fd00::/64"), netip.MustParsePrefix("2001:db8::/64")},
}

func makeAddress(prefix netip.Prefix, lastByte byte) netip.Addr {
	content := prefix.Addr().AsSlice()
	content[len(content)-1] = lastByte
	address, _ := netip.AddrFromSlice(content)
	return address
}

// port has one address, and a tag of its own.
type port struct {
	agenttest.Port
	tag          uint32
	isForwarding bool
	boundVersion uint64
	// host is nil while the port is unbound.
	host *host
}

// rule is a firewall rule. A zero field matches everything.
type rule struct {
	isEgress, isDeny bool
	priority         uint32
	protocol         uint8
	port             uint16
	target           *port
	remote           netip.Prefix
}

type queuedDatagram struct {
	packet.Datagram
	destination netip.AddrPort
}

// network is a tenant without rules, whose outside prefix is routed to firstRouter.
type network struct {
	family
	t         *testing.T
	now       time.Duration
	state     *gatewaytest.Network
	forwarder *gatewaycore.Forwarder
	hosts     []*host
	ports     []*port
	lastID    uint64
	ruleIDs   []uint64

	client, server, firstRouter, secondRouter *port

	queue []queuedDatagram
	// isLost, if not nil, selects the datagrams that the underlay loses.
	isLost    func(datagram queuedDatagram) bool
	receivers []*port
}

func newNetwork(t *testing.T, addresses family) *network {
	n := &network{family: addresses, t: t, now: time.Hour, state: gatewaytest.NewNetwork(1), lastID: tenantID}
	gateway := gatewaycore.NewGateway(gatewaycore.Config{State: n.state.State})
	gateway.SetServing(true)
	n.forwarder = gateway.NewForwarder(n)
	for index := range byte(4) {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1 + index}), 6081)
		added := &host{network: n, id: uint64(index+1) << 8, address: address}
		n.state.PutHost(model.Host{ID: added.id, UnderlayAddress: address})
		n.hosts = append(n.hosts, added)
	}
	n.commit(gatewaytest.PutRoute(model.Route{ID: n.allocateID(), Prefix: n.subnet, Subnet: true}))
	n.client = n.createPort(port{tag: 10, host: n.hosts[0]})
	n.server = n.createPort(port{tag: 11, host: n.hosts[1]})
	n.firstRouter = n.createPort(port{tag: 12, host: n.hosts[2], isForwarding: true})
	n.secondRouter = n.createPort(port{tag: 13, host: n.hosts[0], isForwarding: true})
	n.routeOutside(n.firstRouter)
	for _, h := range n.hosts {
		h.start()
	}
	return n
}

func runInEachFamily(t *testing.T, test func(t *testing.T, n *network)) {
	for _, addresses := range families {
		t.Run(addresses.name, func(t *testing.T) { test(t, newNetwork(t, addresses)) })
	}
}

func (n *network) allocateID() uint64 {
	n.lastID += 0x100
	return n.lastID
}

func (n *network) getVersion() uint64 { return n.state.State.GetTenant(tenantID).Version() }

// commit applies one version to the gateway and to the running hosts.
func (n *network) commit(mutations ...*statev1.Mutation) {
	n.state.Commit(tenantID, mutations...)
	for _, h := range n.hosts {
		h.synchronize()
	}
	n.deliverDatagrams()
}

// createPort gives the port the address that ends in its tag.
func (n *network) createPort(created port) *port {
	created.Port = agenttest.Port{
		TenantID: tenantID,
		ID:       n.allocateID(),
		Address:  makeAddress(n.subnet, byte(created.tag)),
	}
	n.ports = append(n.ports, &created)
	n.bindPort(&created, created.host)
	return &created
}

func (n *network) deletePort(p *port) {
	p.host = nil
	n.commit(gatewaytest.DeletePort(p.ID))
}

// bindPort unbinds p if destination is nil.
func (n *network) bindPort(p *port, destination *host) {
	p.host = destination
	p.Generation++
	p.boundVersion = n.getVersion() + 1
	n.commit(gatewaytest.PutPort(&statev1.Port{
		Id: p.ID, HostId: cmp.Or(destination, new(host)).id, Generation: p.Generation, BoundVersion: p.boundVersion,
		Mac: make([]byte, 6), TagIds: []uint32{p.tag}, IpForwarding: p.isForwarding,
	}, p.Address))
}

func (n *network) routeOutside(nextHop *port) {
	n.commit(gatewaytest.PutRoute(model.Route{ID: n.allocateID(), Prefix: n.outside, NextHopPortID: nextHop.ID}))
}

// setRules replaces all rules.
func (n *network) setRules(rules ...rule) {
	var mutations []*statev1.Mutation
	for _, id := range n.ruleIDs {
		mutations = append(mutations, &statev1.Mutation{Kind: &statev1.Mutation_DeleteRuleId{DeleteRuleId: id}})
	}
	n.ruleIDs = nil
	for _, r := range rules {
		message := &statev1.Rule{
			Id: n.allocateID(), Priority: r.priority, Egress: r.isEgress, Deny: r.isDeny, Protocol: uint32(r.protocol),
		}
		if r.port != 0 {
			message.PortRanges = []uint32{uint32(r.port)<<16 | uint32(r.port)}
		}
		if r.target != nil {
			message.TargetTagIds = []uint32{r.target.tag}
		}
		if r.remote.IsValid() {
			message.RemotePrefixes = [][]byte{netipcodec.Encode(r.remote)}
		}
		n.ruleIDs = append(n.ruleIDs, message.Id)
		mutations = append(mutations, gatewaytest.PutRule(message))
	}
	n.commit(mutations...)
}

// sendPackets returns the port that received each delivered packet.
func (n *network) sendPackets(sender *port, packets ...[]byte) []*port {
	n.now += time.Microsecond
	n.receivers = nil
	sender.host.machine.SendPackets(n.now, sender.ID, packets, sender.host)
	n.deliverDatagrams()
	return n.receivers
}

func (n *network) deliverDatagrams() {
	for ; len(n.queue) > 0; n.queue = n.queue[1:] {
		next := n.queue[0]
		if n.isLost != nil && n.isLost(next) {
			continue
		}
		if next.destination == gatewayAddress {
			n.forwarder.Receive(time.Unix(0, int64(n.now)), []packet.Datagram{next.Datagram})
		}
		for _, h := range n.hosts {
			if h.address == next.destination && h.machine != nil {
				h.machine.ReceiveDatagram(n.now, packet.Datagram{Data: next.Data, Source: next.Source}, h)
			}
		}
	}
}

// advanceTime runs the hosts' timers in 100 steps.
func (n *network) advanceTime(duration time.Duration) {
	for range 100 {
		n.now += duration / 100
		for _, h := range n.hosts {
			if h.machine != nil {
				h.machine.HandleTimers(n.now, h)
			}
		}
		n.deliverDatagrams()
	}
}

// Send implements the gateway's Output.
func (n *network) Send(destination netip.AddrPort, datagram []byte) {
	sent := packet.Datagram{Source: gatewayAddress, Data: slices.Clone(datagram)}
	n.queue = append(n.queue, queuedDatagram{sent, destination})
}

// Flush implements the gateway's Output.
func (*network) Flush() {}

// host drives one agent's state machine, and acts as its frontend.
type host struct {
	network *network
	id      uint64
	address netip.AddrPort
	// machine is nil while the agent is down.
	machine     *agentcore.Machine
	disk        agentcore.SavedState
	connections conntrack.MemoryStorage
	codec       geneve.Codec
	// The host has not read its guests' packets from stalledAt until resumedAt, and lost one at overflowedAt.
	stalledAt, resumedAt, overflowedAt agentcore.Time
}

func (h *host) start() {
	h.restoreMachine()
	h.synchronize()
}

func (h *host) restoreMachine() {
	h.machine = agentcore.NewMachine(agentcore.Config{
		ConnectionLimit:   connectionLimit,
		ConnectionStorage: &h.connections,
		ObserveGuest:      h.observeGuest,
	})
	require.NoError(h.network.t, h.machine.Restore(h.network.now, h.disk))
}

func (h *host) observeGuest(uint64) conntrack.Observation {
	now := h.network.now
	observed := conntrack.Observation{StartAge: now - h.overflowedAt}
	if now < h.resumedAt {
		observed.EndAge = now - h.stalledAt
	}
	return observed
}

func (h *host) crash() { h.machine = nil }

func (h *host) restartWithEmptyDisk() {
	h.disk = agentcore.SavedState{}
	h.connections = conntrack.MemoryStorage{}
	h.start()
}

// synchronize replaces the slice of a running host, and saves it.
func (h *host) synchronize() {
	if h.machine == nil {
		return
	}
	n := h.network
	slice := agenttest.BuildSlice(n.getVersion(), []netip.AddrPort{gatewayAddress})
	slice.Versions = []uint64{tenantID, n.getVersion(), 0}
	slice.PacketKeys.Keys[0].Secret = n.state.State.Registry.PacketKeys().Keys[0].Secret
	for _, p := range n.ports {
		h.machine.SetAttached(n.now, p.ID, p.host == h, h)
		if p.host == h {
			message := p.BuildMessage()
			message.BoundVersion = p.boundVersion
			message.IpForwarding = p.isForwarding
			slice.Ports = append(slice.Ports, message)
		}
		slice.Departures = h.appendDeparture(slice.Departures, p)
	}
	h.machine.StartSession(nil)
	_, err := h.machine.ApplyUpdate(n.now, slice, h)
	require.NoError(n.t, err)
	h.disk = h.machine.BeginSave(new(agentcore.Saver))
	h.machine.FinishSave()
}

func (h *host) appendDeparture(departures []*sessionv1.Departure, p *port) []*sessionv1.Departure {
	for _, known := range h.machine.ListPorts() {
		if known.ID != p.ID || p.host == h {
			continue
		}
		departure := &sessionv1.Departure{
			TenantId: tenantID, PortId: p.ID, Generation: known.Generation, Version: h.network.getVersion(),
		}
		if p.host != nil {
			departure.NewHostAddress = netipcodec.Encode(p.host.address)
			departure.NewGeneration = p.Generation
		}
		departures = append(departures, departure)
	}
	return departures
}

// Transmit implements the agent's Output.
func (h *host) Transmit(transmission agentcore.Transmission) { transmission.Seal(&h.codec, h) }

// AllocateDatagram implements the agent's DatagramAllocator.
func (h *host) AllocateDatagram(destination netip.AddrPort, length int) []byte {
	sent := packet.Datagram{Source: h.address, Data: make([]byte, length)}
	h.network.queue = append(h.network.queue, queuedDatagram{sent, destination})
	return sent.Data
}

// DeliverPacket implements the agent's Output.
func (h *host) DeliverPacket(portID uint64, _ agentcore.Delivery) {
	n := h.network
	n.receivers = append(n.receivers, n.ports[slices.IndexFunc(n.ports, func(p *port) bool { return p.ID == portID })])
}

// RecordPathChange implements the agent's Output.
func (*host) SendSessionDatagram(netip.AddrPort, []byte) {}

func (*host) RecordPathChange(agentcore.PathChange) {}
