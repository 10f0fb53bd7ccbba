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
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessioncodec"
	"fathom.example/fathom/internal/session/sessiontick"
)

var tickFrontend = netip.MustParseAddrPort("192.0.2.200:7450")

// tickedHost is a synchronized machine at version 10 that records its session datagrams.
type tickedHost struct {
	discardingOutput
	*core.Machine
	address netip.AddrPort
	key     *sessiontick.Key
	sent    map[netip.AddrPort][][]byte
}

func newTickedHost(t *testing.T, number byte) *tickedHost {
	secret := bytes.Repeat([]byte{number}, sessiontick.KeyLength)
	h := &tickedHost{
		Machine: core.NewMachine(core.Config{}), key: sessiontick.NewKey(secret), sent: map[netip.AddrPort][][]byte{},
		address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, number}), 6081),
	}
	require.True(t, h.StartSession(secret).AcceptsTicks)
	slice := agenttest.BuildSlice(10, []netip.AddrPort{tickFrontend}, client)
	slice.Sequence = 1
	_, err := h.ApplyUpdate(time.Second, slice, h)
	require.NoError(t, err)
	require.True(t, h.saveAndReport().NeedsConnection)
	return h
}

func (h *tickedHost) SendSessionDatagram(destination netip.AddrPort, datagram []byte) {
	h.sent[destination] = append(h.sent[destination], slices.Clone(datagram))
}

func (h *tickedHost) receiveDatagram(source netip.AddrPort, data []byte) bool {
	return h.ReceiveSessionDatagram(time.Second, packet.Datagram{Data: data, Source: source}, new(sessiontick.Tick), h)
}

func (h *tickedHost) saveAndReport() *core.Outbox {
	h.BeginSave(new(core.Saver))
	h.FinishSave()
	outbox := new(core.Outbox)
	h.FillOutbox(outbox)
	h.SendReceipts(time.Second, outbox.Receipts, h)
	return outbox
}

// sealBundle returns version 11 for hosts, of which the first is the relay.
func sealBundle(number, sequence uint64, hosts ...*tickedHost) []byte {
	var sealer sessiontick.Sealer
	sealer.Start(&sessiontick.Header{Number: number})
	for _, h := range hosts {
		sealer.Add(h.address, h.key, sessiontick.Part{Sequence: sequence, Versions: []uint64{client.TenantID, 11}})
	}
	return sealer.Finish(nil, 0, hosts[0].key)
}

func countReceipts(datagrams [][]byte) (counts []int) {
	for _, datagram := range datagrams {
		_, receipts := sessiontick.ParseReceipts(datagram)
		counts = append(counts, len(slices.Collect(receipts)))
	}
	return counts
}

func TestTickIsAnsweredOnlyAfterItsUpdateAndItsSave(t *testing.T) {
	h := newTickedHost(t, 1)
	require.False(t, h.receiveDatagram(tickFrontend, sealBundle(1, 2, h)))
	require.False(t, h.NeedsSave())

	require.True(t, h.receiveDatagram(tickFrontend, sealBundle(2, 1, h)))
	require.False(t, h.HasReport())
	outbox := h.saveAndReport()
	require.False(t, outbox.NeedsConnection)
	require.Equal(t, []uint64{client.TenantID, 11}, outbox.Report.Versions)
	require.Equal(t, []int{1}, countReceipts(h.sent[tickFrontend]))
	require.False(t, h.receiveDatagram(tickFrontend, sealBundle(2, 1, h)), "a repeated tick is no heartbeat")
}

func TestTickThatOvertakesItsUpdateIsAppliedAfterIt(t *testing.T) {
	h := newTickedHost(t, 1)
	require.False(t, h.receiveDatagram(tickFrontend, sealBundle(1, 3, h)))
	applyUpdate := func(sequence uint64) *sessiontick.Tick {
		_, err := h.ApplyUpdate(time.Second, &sessionv1.Update{Sequence: sequence}, h)
		require.NoError(t, err)
		return h.ApplyEarlyTick(time.Second, h)
	}
	require.Nil(t, applyUpdate(2))
	require.Empty(t, h.saveAndReport().Report.Versions)
	require.Empty(t, h.sent)

	require.NotNil(t, applyUpdate(3))
	require.Equal(t, []uint64{client.TenantID, 11}, h.saveAndReport().Report.Versions)
	require.Equal(t, []int{1}, countReceipts(h.sent[tickFrontend]))
	require.Nil(t, applyUpdate(4))
}

func TestRelayReturnsReceiptsTogetherAndLateOnesLater(t *testing.T) {
	relay := newTickedHost(t, 1)
	timely := newTickedHost(t, 2)
	late := newTickedHost(t, 3)
	answer := func(member *tickedHost) {
		require.Len(t, relay.sent[member.address], 1)
		require.True(t, member.receiveDatagram(relay.address, relay.sent[member.address][0]))
		member.saveAndReport()
		relay.receiveDatagram(member.address, member.sent[relay.address][0])
	}
	bundle := sealBundle(1, 1, relay, timely, late)
	require.True(t, relay.receiveDatagram(tickFrontend, bundle))
	require.False(t, relay.receiveDatagram(tickFrontend, bundle), "a repeated bundle is not passed on")
	relay.saveAndReport()
	answer(timely)
	require.Empty(t, relay.sent[tickFrontend])
	relay.HandleTimers(time.Second+50*time.Millisecond, relay)
	require.Equal(t, []int{2}, countReceipts(relay.sent[tickFrontend]))
	answer(late)
	require.Equal(t, []int{2, 1}, countReceipts(relay.sent[tickFrontend]))
}

func TestTickNamesASuspectedGatewayWhileUpdatesAreLate(t *testing.T) {
	h := newTickedHost(t, 1)
	pool := agenttest.BuildGatewayPool(gateways...)
	_, err := h.ApplyUpdate(time.Second, &sessionv1.Update{Gateways: pool}, h)
	require.NoError(t, err)
	var sealer sessiontick.Sealer
	sealer.Start(&sessiontick.Header{Number: 1, SuspectedGateways: []uint64{sessioncodec.HashGateway(pool.Addresses[1])}})
	sealer.Add(h.address, h.key, sessiontick.Part{Sequence: 2})
	h.receiveDatagram(tickFrontend, sealer.Finish(nil, 0, h.key))
	for index, gateway := range h.Status().Gateways {
		require.Equal(t, index == 1, gateway.Failed, "gateway at index %d", index)
	}
}

func TestTickDoesNotFailAGatewayThatThePoolAlreadyAvoids(t *testing.T) {
	h := newTickedHost(t, 1)
	pool := agenttest.BuildGatewayPool(gateways[:3]...)
	pool.PreferredCount = 2
	_, err := h.ApplyUpdate(time.Second, &sessionv1.Update{Gateways: pool}, h)
	require.NoError(t, err)
	var sealer sessiontick.Sealer
	sealer.Start(&sessiontick.Header{Number: 1, SuspectedGateways: []uint64{sessioncodec.HashGateway(pool.Addresses[2])}})
	sealer.Add(h.address, h.key, sessiontick.Part{Sequence: 1})
	h.receiveDatagram(tickFrontend, sealer.Finish(nil, 0, h.key))
	require.False(t, h.Status().Gateways[2].Failed)
}

// The frontend would credit the receipt to the tenant's next stay on the host.
func TestLateTickOfARemovedTenantIsNotAnswered(t *testing.T) {
	h := newTickedHost(t, 1)
	_, err := h.ApplyUpdate(time.Second, &sessionv1.Update{Sequence: 2, RemovedTenantIds: []uint64{client.TenantID}}, h)
	require.NoError(t, err)
	h.receiveDatagram(tickFrontend, sealBundle(1, 1, h))
	h.saveAndReport()
	require.Empty(t, h.sent[tickFrontend])
}
