package core_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// discardingOutput keeps only the last datagram.
type discardingOutput struct {
	buffer        [geneve.MaxDatagramLength]byte
	last          []byte
	deliveryCount int
	codec         geneve.Codec
}

// Transmit implements the agent's Output.
func (o *discardingOutput) Transmit(transmission core.Transmission) { transmission.Seal(&o.codec, o) }

// AllocateDatagram implements the agent's DatagramAllocator.
func (o *discardingOutput) AllocateDatagram(_ netip.AddrPort, length int) []byte {
	o.last = o.buffer[:length]
	return o.last
}

func (o *discardingOutput) DeliverPacket(uint64, core.Delivery) { o.deliveryCount++ }

func (*discardingOutput) SendSessionDatagram(netip.AddrPort, []byte) {}

func (*discardingOutput) RecordPathChange(core.PathChange) {}

// buildOperations returns the steady-state operations of a host by name, for packets with payloadLength bytes.
func buildOperations(t testing.TB, payloadLength int) map[string]func() {
	clientHost, serverHost := newOffloadedPair(t)
	gatewayHost := newHost(t, clientHostAddress, client)
	output := &discardingOutput{}
	requests := [][]byte{client.BuildUDP(40000, server, 53, payloadLength)}
	replies := [][]byte{server.BuildUDP(53, client, 40000, payloadLength)}
	decided := agenttest.Seal(1, client.BuildDecidedHeader(server, startVersion), requests[0])
	clientHost.send(client, requests[0])
	direct := clientHost.takeDatagram().data
	serverHost.ReceiveDatagram(serverHost.now, packet.Datagram{Data: direct, Source: clientHostAddress}, output)
	require.Equal(t, 1, output.deliveryCount)

	update := &sessionv1.Update{
		Sequence: gatewayHost.sequence, Versions: []uint64{tenantID, startVersion, 0}, Indexes: []uint64{1, 2},
	}
	saver, report := new(core.Saver), new(sessionv1.Report)
	return map[string]func(){
		"send_gateway":      func() { gatewayHost.SendPackets(time.Hour, client.ID, requests, output) },
		"send_direct_reply": func() { serverHost.SendPackets(time.Hour, server.ID, replies, output) },
		"receive_gateway": func() {
			serverHost.ReceiveDatagram(time.Hour, packet.Datagram{Data: decided, Source: gateways[0]}, output)
		},
		"receive_direct": func() {
			serverHost.ReceiveDatagram(time.Hour, packet.Datagram{Data: direct, Source: clientHostAddress}, output)
		},
		"version_message": func() {
			update.Sequence++
			update.Versions[1]++
			if _, err := gatewayHost.ApplyUpdate(time.Hour, update, output); err != nil {
				t.Fatal(err)
			}
			gatewayHost.BeginSave(saver)
			gatewayHost.FinishSave()
			gatewayHost.TakeReport(report)
		},
	}
}

func TestSteadyStateDoesNotAllocate(t *testing.T) {
	for name, operation := range buildOperations(t, 100) {
		require.Zero(t, testing.AllocsPerRun(1000, operation), name)
	}
}

func BenchmarkMachine(b *testing.B) {
	for _, length := range []int{128, geneve.TenantMTU} {
		for name, operation := range buildOperations(b, length-udpOverhead) {
			b.Run(fmt.Sprintf("%s/%d", name, length), func(b *testing.B) {
				for b.Loop() {
					operation()
				}
			})
		}
	}
}
