package slowlink

import (
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessiontick"
)

var (
	hostAddress     = netip.MustParseAddrPort("192.0.2.1:6081")
	gatewayAddress  = netip.MustParseAddrPort("192.0.2.2:6081")
	frontendAddress = netip.MustParseAddrPort("192.0.2.3:7100")
	raftAddress     = netip.MustParseAddrPort("192.0.2.4:7103")
)

func buildGenevePacket(t *testing.T, header geneve.Header, body string) []byte {
	keys, err := geneve.NewKeyRing([]geneve.Key{{ID: 1, Secret: make([]byte, 32)}}, 1)
	require.NoError(t, err)
	datagram := append(make([]byte, geneve.HeaderLength), body...)
	new(geneve.Codec).Seal(keys, &header, datagram)
	return packet.AppendUDP(nil, hostAddress, gatewayAddress, datagram)
}

func TestClassifierNamesPackets(t *testing.T) {
	classifier := NewClassifier(map[netip.AddrPort]string{frontendAddress: "session", raftAddress: "raft"})
	data := buildGenevePacket(t, geneve.Header{TenantID: 1}, "first")
	segment := packet.AppendTCP(nil, frontendAddress, hostAddress, packet.TCPAck, []byte("update"))
	for _, row := range []struct {
		expectedKind string
		packet       []byte
		direction    Direction
	}{
		{KindData, data, Outbound},
		{KindData, data, Inbound},
		{"data duplicate", data, Outbound},
		{KindData, buildGenevePacket(t, geneve.Header{TenantID: 1}, "second"), Outbound},
		{"data returned", buildGenevePacket(t, geneve.Header{TenantID: 1, Flags: geneve.FlagReturned}, "third"), Outbound},
		{"gateway probe", buildGenevePacket(t, geneve.Header{Control: geneve.ControlGatewayProbe}, ""), Outbound},
		{"underlay check", buildGenevePacket(t, geneve.Header{Control: geneve.ControlRelay, Version: 1}, ""), Outbound},
		{"relayed message", buildGenevePacket(t, geneve.Header{Control: geneve.ControlRelay, TenantID: 1, Version: 1}, ""), Outbound},
		{"control type 200", buildGenevePacket(t, geneve.Header{Control: 200}, ""), Outbound},
		{"hint", packet.AppendUDP(nil, frontendAddress, hostAddress, append([]byte{byte(sessiontick.KindHint)}, make([]byte, 40)...)), Inbound},
		{"udp raft", packet.AppendUDP(nil, hostAddress, raftAddress, []byte("copy")), Outbound},
		{"tcp session SYN", packet.AppendTCP(nil, hostAddress, frontendAddress, packet.TCPSyn, nil), Outbound},
		{"tcp session ACK", packet.AppendTCP(nil, hostAddress, frontendAddress, packet.TCPAck, nil), Outbound},
		{"tcp session", segment, Inbound},
		{"tcp session retransmission", segment, Inbound},
		{"other", []byte{0x45}, Inbound},
	} {
		require.Equal(t, row.expectedKind, classifier.ClassifyPacket(time.Now(), row.packet, row.direction))
	}
}

func TestLinkQueuesDelaysAndDropsPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, deliveryDelays := time.Now(), make(chan time.Duration, 10)
		link := New(t.Context(), NewClassifier(nil), func([]byte) { deliveryDelays <- time.Since(startTime) })
		link.SetConditions(Conditions{RoundTrip: 2 * time.Second, PacketRate: 1, MaxQueueDelay: 5 * time.Second})
		link.Stall(3 * time.Second)
		for range 5 {
			link.Send([]byte{0}, Outbound)
		}
		require.Equal(t, Sample{Counts: Counts{"other": {5, 0}}, DropCount: 2, QueueDelay: 6 * time.Second}, link.TakeSample())
		for _, expected := range []time.Duration{4 * time.Second, 5 * time.Second, 6 * time.Second} {
			require.Equal(t, expected, <-deliveryDelays)
		}
	})
}

func TestCurveCountsEachStepSeparately(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := New(t.Context(), NewClassifier(nil), func([]byte) {})
		time.AfterFunc(time.Second/2, func() { link.Send(buildGenevePacket(t, geneve.Header{}, "data"), Outbound) })
		time.AfterFunc(7*time.Second/2, func() { link.Send([]byte{0}, Inbound) })
		points, err := link.MeasureCurve(t.Context(), []Step{
			{Duration: 2 * time.Second}, {Conditions: Conditions{RoundTrip: time.Second}, Duration: 2 * time.Second},
		})
		require.NoError(t, err)
		var table strings.Builder
		require.NoError(t, WriteTable(&table, points))
		require.Contains(t, strings.Join(strings.Fields(table.String()), " "),
			"0s 1s data 0.5/0 0/0 other 0/0 0/0.5 added: mean 0 0.5 added: mean of the second half 0 1.0 added: highest second 0 1")
	})
}
