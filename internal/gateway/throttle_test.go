package gateway

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/namequery"
	"fathom.example/fathom/internal/network/packet"
)

func TestFloodFilterDropsOnlySingleDataPacketsOfItsTenants(t *testing.T) {
	f := newFixture(t)
	admissions := append(slices.Repeat([]admission{{tenantID: 1}}, maxThrottledTenantCount-1), admission{tenantID: tenantID})
	require.NoError(t, f.socket.AttachFilter(buildFloodFilter(admissions)))
	for _, address := range []netip.AddrPort{vmAddress, netip.MustParseAddrPort("[fd00::1]:53")} {
		sendTogether := func(headers ...geneve.Header) {
			for _, header := range headers {
				f.writer.Write(
					f.socket, f.socket.Address(),
					gatewaytest.SealPacket(testRing, header, packet.AppendUDP(nil, address, address, nil)),
				)
			}
			f.writer.Flush()
		}
		for _, expected := range [][]geneve.Header{
			{{TenantID: otherTenantID}},
			{{TenantID: 1<<32 | tenantID}},
			{{TenantID: tenantID, Flags: geneve.FlagConfirm}},
			{{TenantID: tenantID, Control: geneve.ControlVersionQuery}},
			{{TenantID: tenantID}, {TenantID: otherTenantID}},
		} {
			sendTogether(geneve.Header{TenantID: tenantID, Flags: geneve.FlagReply, HopCount: 1})
			sendTogether(expected...)
			for _, header := range expected {
				require.Equal(t, header, f.receive())
			}
		}
	}
	probe := geneve.Header{Control: geneve.ControlGatewayProbe}
	f.writer.Write(f.socket, f.socket.Address(), gatewaytest.SealPacket(testRing, probe, nil))
	f.writer.Flush()
	require.Equal(t, probe, f.receive())
}

func TestFloodFilterDropsTheNameQueriesOfItsTenants(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.socket.AttachFilter(buildFloodFilter([]admission{{tenantID: tenantID}})))
	for _, expected := range []geneve.Header{
		{TenantID: otherTenantID, Control: geneve.ControlNameQuery}, {TenantID: tenantID, Control: geneve.ControlRelay},
	} {
		for _, header := range []geneve.Header{{TenantID: tenantID, Control: geneve.ControlNameQuery}, expected} {
			f.writer.Write(f.socket, f.socket.Address(), gatewaytest.SealPacket(testRing, header, namequery.Question{Label: "db"}.AppendQuery(nil)))
			f.writer.Flush()
		}
		require.Equal(t, expected, f.receive())
	}
}

func TestAdmissionsFollowTheExcess(t *testing.T) {
	const servedCount = 1000
	var admissions []admission
	for _, sentCount := range []float64{5000, 5000, 20_000, 2000} {
		share := 1.0
		if len(admissions) > 0 {
			share = admissions[0].share
		}
		admissions = computeAdmissions(admissions, []core.Flood{
			{TenantID: tenantID, OfferedCount: int(sentCount * share), ServedCount: servedCount},
		})
		require.InEpsilon(t, admissionFactor*servedCount, sentCount*admissions[0].share, 0.02)
	}
	belowShare := core.Flood{
		TenantID:     tenantID,
		OfferedCount: int(servedCount * admissions[0].share),
		ServedCount:  servedCount,
	}
	require.Empty(t, computeAdmissions(admissions, []core.Flood{belowShare}))
	require.Len(t, computeAdmissions(nil, slices.Repeat([]core.Flood{{OfferedCount: 100}}, 100)), maxThrottledTenantCount)
}

func TestThrottleCountsItsDropsAndEndsWithTheBacklog(t *testing.T) {
	f := newFixture(t)
	datapath := f.newDatapath()
	w := datapath.workers[0]
	now := time.Unix(1, 0)
	flood := packet.Datagram{
		Data: gatewaytest.SealPacket(
			testRing, newHeader(tenantID, 1), packet.AppendUDP(nil, vmAddress, vmAddress, make([]byte, 1000)),
		),
	}
	w.forwarder.SetQueueingDelay(time.Second)
	w.forwarder.Receive(now, slices.Repeat([]packet.Datagram{flood}, core.BacklogLimitBytes/1000))
	require.NoError(t, w.udp.update(now))
	before, err := datapath.ReadDropCounts()
	require.NoError(t, err)

	// sendAndCount returns how many of sentCount packets of the flooding tenant reach the worker.
	const sentCount = 50
	sendAndCount := func() (count int) {
		for range sentCount {
			f.send(datapath.Address(), newHeader(tenantID, 1))
		}
		f.send(datapath.Address(), newHeader(otherTenantID, 1))
		for receiver := (&fixture{t: t, socket: w.udp.socket, poller: w.poller, reader: w.udp.reader}); receiver.receive().TenantID == tenantID; {
			count++
		}
		return count
	}
	filteredCount := sentCount - sendAndCount()
	require.Greater(t, filteredCount, sentCount/2)
	for w.forwarder.HasBacklog() {
		w.forwarder.Poll(now)
	}
	require.NoError(t, w.udp.update(now))
	require.Equal(t, sentCount, sendAndCount())
	after, err := datapath.ReadDropCounts()
	require.NoError(t, err)
	key := packet.DropKey{TenantID: tenantID, Reason: packet.DropOverload}
	require.Equal(t, map[packet.DropKey]uint64{key: before[key] + uint64(filteredCount)}, after)
}
