package core

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// Every test tenant has the same addresses. Its resources have the IDs that follow its own.
const (
	tenantID      = 100<<8 | 1
	otherTenantID = 200<<8 | 1

	clientOffset = 1 << 8
	serverOffset = 2 << 8
	routerOffset = 3 << 8
	ruleOffset   = 4 << 8
	subnetOffset = 5 << 8
	routeOffset  = 6 << 8

	servicePort = 53
	clientPort  = 4000
)

var (
	clientAddress   = netip.MustParseAddr("10.0.0.10")
	serverAddress   = netip.MustParseAddr("10.0.0.11")
	routerAddress   = netip.MustParseAddr("10.0.0.12")
	externalAddress = netip.MustParseAddr("198.51.100.1")

	clientHost = model.Host{ID: 1 << 8, UnderlayAddress: netip.MustParseAddrPort("192.0.2.1:6081")}
	serverHost = model.Host{ID: 2 << 8, UnderlayAddress: netip.MustParseAddrPort("192.0.2.2:6081")}
	routerHost = model.Host{ID: 3 << 8, UnderlayAddress: netip.MustParseAddrPort("192.0.2.3:6081")}

	testRing = gatewaytest.NewKeyRing(1)
)

// message is a decoded datagram. Its address is the source of an input or the destination of an output.
type message struct {
	address netip.AddrPort
	header  geneve.Header
	payload []byte
}

// fixture is one gateway with one Forwarder, whose Output it is.
type fixture struct {
	t testing.TB
	*gatewaytest.Network
	gateway   *Gateway
	forwarder *Forwarder
	now       time.Time
	// outputRing must authenticate every output.
	outputRing *geneve.KeyRing
	queued     []packet.Datagram
	sent       []message
}

// newFixture returns a serving gateway that has version 1 of tenantID.
func newFixture(t testing.TB, capacity int) *fixture {
	f := &fixture{t: t, Network: gatewaytest.NewNetwork(1), now: time.Unix(1000, 0), outputRing: testRing}
	for _, host := range []model.Host{clientHost, serverHost, routerHost} {
		f.PutHost(host)
	}
	f.createTenant(tenantID)
	f.gateway = NewGateway(Config{State: f.State, Capacity: capacity})
	f.gateway.SetServing(true)
	f.forwarder = f.gateway.NewForwarder(f)
	return f
}

// createTenant creates three ports, a default route to one of them, and a rule that allows only UDP to servicePort.
func (f *fixture) createTenant(id uint64) {
	f.Commit(
		id,
		gatewaytest.PutRoute(model.Route{ID: id + subnetOffset, Prefix: netip.MustParsePrefix("10.0.0.0/24"), Subnet: true}),
		gatewaytest.PutPort(
			&statev1.Port{Id: id + clientOffset, HostId: clientHost.ID, Generation: 1, BoundVersion: 1},
			clientAddress,
		),
		gatewaytest.PutPort(
			&statev1.Port{Id: id + serverOffset, HostId: serverHost.ID, Generation: 1, BoundVersion: 1},
			serverAddress,
		),
		gatewaytest.PutPort(
			&statev1.Port{Id: id + routerOffset, HostId: routerHost.ID, Generation: 1, BoundVersion: 1, IpForwarding: true},
			routerAddress,
		),
		gatewaytest.PutRoute(model.Route{
			ID: id + routeOffset, Prefix: netip.MustParsePrefix("0.0.0.0/0"), NextHopPortID: id + routerOffset,
		}),
		putServiceRule(id, allowAction),
	)
}

func putServiceRule(id uint64, isDeny bool) *statev1.Mutation {
	return gatewaytest.PutRule(&statev1.Rule{
		Id:         id + ruleOffset,
		Deny:       isDeny,
		Protocol:   uint32(packet.ProtocolUDP),
		PortRanges: []uint32{model.PackPortRange(servicePort, servicePort)},
	})
}

func getBinding(portOffset uint64) geneve.Binding {
	return geneve.Binding{PortID: tenantID + portOffset, Generation: 1}
}

func buildUDP(source, destination netip.Addr) []byte {
	return packet.AppendUDP(
		nil, netip.AddrPortFrom(source, clientPort), netip.AddrPortFrom(destination, servicePort), []byte("data"),
	)
}

// newRequest returns a permitted packet from the client to the server of a tenant.
func newRequest(id uint64) message {
	return message{
		address: clientHost.UnderlayAddress, payload: buildUDP(clientAddress, serverAddress),
		header: geneve.Header{
			TenantID: id, Version: 1, Source: geneve.Binding{PortID: id + clientOffset, Generation: 1},
			Service: geneve.Service{Protocol: packet.ProtocolUDP, Port: servicePort},
		},
	}
}

// newReply returns the server's reply to newRequest, which no rule allows by itself.
func newReply() message {
	return message{
		address: serverHost.UnderlayAddress,
		payload: packet.AppendUDP(
			nil, netip.AddrPortFrom(serverAddress, servicePort), netip.AddrPortFrom(clientAddress, clientPort), nil,
		),
		header: geneve.Header{
			TenantID: tenantID, Version: 1, Source: getBinding(serverOffset), Flags: geneve.FlagReply,
			Service:      geneve.Service{Protocol: packet.ProtocolUDP, Port: clientPort},
			OpenerPortID: tenantID + clientOffset, OpenerService: geneve.Service{Protocol: packet.ProtocolUDP, Port: servicePort},
		},
	}
}

// Send implements Output. It reads the datagram only in Flush, as a real Output does.
func (f *fixture) Send(destination netip.AddrPort, datagram []byte) {
	f.queued = append(f.queued, packet.Datagram{Data: datagram, Source: destination})
}

// Flush implements Output.
func (f *fixture) Flush() {
	for _, datagram := range f.queued {
		sent := message{address: datagram.Source, payload: slices.Clone(datagram.Data[geneve.HeaderLength:])}
		require.Equal(f.t, packet.DropNone, new(geneve.Codec).Open(f.outputRing, &sent.header, datagram.Data))
		f.sent = append(f.sent, sent)
	}
	f.queued = nil
}

func sealMessages(messages ...message) (datagrams []packet.Datagram) {
	for _, input := range messages {
		datagrams = append(datagrams, packet.Datagram{
			Data: gatewaytest.SealPacket(testRing, input.header, input.payload), Source: input.address,
		})
	}
	return datagrams
}

// receive passes messages to the gateway as one batch and returns what it has sent.
func (f *fixture) receive(messages ...message) []message {
	return f.receiveDatagrams(sealMessages(messages...))
}

func (f *fixture) receiveDatagrams(datagrams []packet.Datagram) []message {
	f.forwarder.Receive(f.now, datagrams)
	for _, datagram := range datagrams {
		clear(datagram.Data) // The gateway must not retain its input.
	}
	return f.advance(0)
}

// advance moves the clock, polls whenever the Forwarder is due, and returns what it has sent.
func (f *fixture) advance(duration time.Duration) (sent []message) {
	end := f.now.Add(duration)
	for dueAt := f.forwarder.Poll(f.now); !dueAt.IsZero() && !dueAt.After(end); dueAt = f.forwarder.Poll(f.now) {
		if dueAt.After(f.now) {
			f.now = dueAt
		}
	}
	f.now = end
	sent = f.sent
	f.sent = nil
	return sent
}

func (f *fixture) getDropCounts() map[packet.DropKey]uint64 {
	counts := map[packet.DropKey]uint64{}
	f.forwarder.AddDropCounts(counts)
	return counts
}

// requireOne returns the only element of sent.
func (f *fixture) requireOne(sent []message) message {
	f.t.Helper()
	require.Len(f.t, sent, 1, "drops: %v", f.getDropCounts())
	return sent[0]
}

// The values of the isDeny parameter of putServiceRule.
const (
	allowAction = false
	denyAction  = true
)
