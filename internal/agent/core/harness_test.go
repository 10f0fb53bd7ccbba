package core_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	tenantID      = 0x101
	otherTenantID = 0x201
	// startVersion is the version of every tenant in a host's first slice.
	startVersion = 10
)

var (
	client = agenttest.Port{TenantID: tenantID, ID: 1, Generation: 1, Address: netip.MustParseAddr("10.0.0.10")}
	server = agenttest.Port{TenantID: tenantID, ID: 2, Generation: 1, Address: netip.MustParseAddr("10.0.0.11")}
	// The other tenant uses the same addresses.
	otherClient = agenttest.Port{TenantID: otherTenantID, ID: 3, Generation: 1, Address: client.Address}
	otherServer = agenttest.Port{TenantID: otherTenantID, ID: 4, Generation: 1, Address: server.Address}

	gateways = []netip.AddrPort{
		netip.MustParseAddrPort("192.0.2.101:6081"), netip.MustParseAddrPort("192.0.2.102:6081"),
		netip.MustParseAddrPort("192.0.2.103:6081"), netip.MustParseAddrPort("192.0.2.104:6081"),
	}
	clientHostAddress = netip.MustParseAddrPort("192.0.2.1:6081")
	serverHostAddress = netip.MustParseAddrPort("192.0.2.2:6081")
)

type sentDatagram struct {
	destination netip.AddrPort
	data        []byte
	header      geneve.Header
}

func (d sentDatagram) getPayload() []byte { return d.data[geneve.HeaderLength:] }

type portDelivery struct {
	portID uint64
	core.Delivery
}

// testHost drives one Machine and records its output.
type testHost struct {
	*core.Machine
	t           testing.TB
	now         core.Time
	address     netip.AddrPort
	sequence    uint64
	disk        core.SavedState
	connections conntrack.MemoryStorage

	datagrams   []sentDatagram
	deliveries  []portDelivery
	pathChanges []core.Path
	codec       geneve.Codec
}

// newHost returns a synchronized host with attached ports.
func newHost(t testing.TB, address netip.AddrPort, ports ...agenttest.Port) *testHost {
	h := &testHost{t: t, now: time.Hour, address: address}
	h.restart()
	h.startSession(agenttest.BuildSlice(startVersion, gateways, ports...))
	for _, port := range ports {
		h.SetAttached(h.now, port.ID, true, h)
	}
	h.takeReport()
	return h
}

// Transmit implements the agent's Output.
func (h *testHost) Transmit(transmission core.Transmission) { transmission.Seal(&h.codec, h) }

// AllocateDatagram implements the agent's DatagramAllocator.
func (h *testHost) AllocateDatagram(destination netip.AddrPort, length int) []byte {
	h.datagrams = append(h.datagrams, sentDatagram{destination: destination, data: make([]byte, length)})
	return h.datagrams[len(h.datagrams)-1].data
}

func (h *testHost) DeliverPacket(portID uint64, delivery core.Delivery) {
	h.deliveries = append(h.deliveries, portDelivery{portID, delivery})
}

func (h *testHost) SendSessionDatagram(netip.AddrPort, []byte) {}

func (h *testHost) RecordPathChange(change core.PathChange) {
	h.pathChanges = append(h.pathChanges, change.Path)
}

func (h *testHost) startSession(slice *sessionv1.Update) *sessionv1.Hello {
	h.sequence = 0
	hello := h.StartSession(nil)
	h.apply(slice)
	return hello
}

func (h *testHost) apply(update *sessionv1.Update) {
	h.sequence++
	update.Sequence = h.sequence
	_, err := h.ApplyUpdate(h.now, update, h)
	require.NoError(h.t, err)
}

func (h *testHost) applyVersion(sliceVersion, lag uint64) {
	h.apply(&sessionv1.Update{Versions: []uint64{tenantID, sliceVersion, lag}})
}

func (h *testHost) applyRules(rules ...*sessionv1.DirectRule) {
	h.apply(&sessionv1.Update{Rules: rules})
}

func (h *testHost) save() {
	changed := h.BeginSave(new(core.Saver))
	h.disk.Versions = changed.Versions
	if changed.Slice != nil {
		h.disk.Slice = changed.Slice
	}
	if changed.Tombstones != nil {
		h.disk.Tombstones = changed.Tombstones
	}
	h.FinishSave()
}

func (h *testHost) restart() {
	h.Machine = core.NewMachine(core.Config{ConnectionLimit: 1000, ConnectionStorage: &h.connections})
	require.NoError(h.t, h.Restore(h.now, h.disk))
	for _, port := range h.ListPorts() {
		h.SetAttached(h.now, port.ID, true, h)
	}
}

func (h *testHost) takeReport() *sessionv1.Report {
	var report sessionv1.Report
	h.TakeReport(&report)
	return &report
}

// advance moves the clock and runs each timer at its deadline.
func (h *testHost) advance(duration time.Duration) {
	end := h.now + duration
	for deadline := h.NextDeadline(); deadline != 0 && deadline <= end; deadline = h.NextDeadline() {
		h.now = max(h.now, deadline)
		h.HandleTimers(h.now, h)
	}
	h.now = end
}

func (h *testHost) send(port agenttest.Port, packets ...[]byte) {
	h.SendPackets(h.now, port.ID, packets, h)
}

func (h *testHost) receive(header geneve.Header, payload []byte) {
	h.ReceiveDatagram(h.now, packet.Datagram{Data: agenttest.Seal(1, header, payload), Source: gateways[0]}, h)
}

// receiveGatewayReply answers a probe or a request for confirmation.
func (h *testHost) receiveGatewayReply(request sentDatagram) {
	request.header.Control = geneve.ControlGatewayReply
	h.ReceiveDatagram(h.now, packet.Datagram{Data: agenttest.Seal(1, request.header, nil), Source: request.destination}, h)
}

func (h *testHost) takeDatagrams() []sentDatagram {
	datagrams := h.datagrams
	for index := range datagrams {
		require.NoError(h.t, datagrams[index].header.Decode(datagrams[index].data))
	}
	h.datagrams = nil
	return datagrams
}

// takeDatagram returns the only datagram that is not a gateway probe.
func (h *testHost) takeDatagram() sentDatagram {
	h.t.Helper()
	datagrams := slices.DeleteFunc(h.takeDatagrams(), func(datagram sentDatagram) bool {
		return datagram.header.Control == geneve.ControlGatewayProbe
	})
	require.Len(h.t, datagrams, 1)
	return datagrams[0]
}

func (h *testHost) takeDeliveries() []portDelivery {
	deliveries := h.deliveries
	h.deliveries = nil
	return deliveries
}

func (h *testHost) getCounter(name string) uint64 { return h.SumCounters().IndexByName()[name] }

// exchange passes datagrams between hosts until none is left, and returns the data packets sent to other addresses.
func exchange(hosts ...*testHost) (toGateways []sentDatagram) {
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, source := range hosts {
		datagrams:
			for _, datagram := range source.takeDatagrams() {
				for _, destination := range hosts {
					if destination.address == datagram.destination {
						destination.ReceiveDatagram(destination.now,
							packet.Datagram{Data: bytes.Clone(datagram.data), Source: source.address}, destination)
						hasProgress = true
						continue datagrams
					}
				}
				if datagram.header.Control == geneve.ControlNone {
					toGateways = append(toGateways, datagram)
				}
			}
		}
	}
	return toGateways
}
