package simhost

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/packet"
)

func TestDueTimesFollowRatePeriodsAndLimits(t *testing.T) {
	const millisecond = int64(time.Millisecond)
	tests := map[string]struct {
		definition *simv1.Flow
		expected   []int64
	}{
		"packet count": {&simv1.Flow{PacketCount: 3}, []int64{0, 10, 20}},
		"duration":     {&simv1.Flow{Duration: 20 * millisecond}, []int64{0, 10}},
		"on and off": {
			&simv1.Flow{
				Duration:  205 * millisecond,
				OnPeriod:  20 * millisecond,
				OffPeriod: 80 * millisecond,
			}, []int64{0, 10, 100, 110, 200},
		},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			test.definition.DestinationAddress = "10.0.0.1"
			test.definition.PacketsPerSecond = 100
			f, err := newFlow(test.definition, nil, 1000*millisecond)
			require.NoError(t, err)
			var actual []int64
			for dueTime, continues := f.getDueTime(0); continues; dueTime, continues = f.getDueTime(uint32(len(actual))) {
				actual = append(actual, dueTime/millisecond-1000)
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestInvalidFlowIsRefused(t *testing.T) {
	for expected, modify := range map[string]func(*simv1.Flow){
		`destination_address "010.0.0.1"`:       func(f *simv1.Flow) { f.DestinationAddress = "010.0.0.1" },
		`destination_address "::ffff:10.0.0.1"`: func(f *simv1.Flow) { f.DestinationAddress = "::ffff:10.0.0.1" },
		"source_address fd00::1":                func(f *simv1.Flow) { f.SourceAddress = "fd00::1" },
		"packets_per_second NaN":                func(f *simv1.Flow) { f.PacketsPerSecond = math.NaN() },
		"size 9000":                             func(f *simv1.Flow) { f.Size = 9000 },
		"destination_port 65536":                func(f *simv1.Flow) { f.DestinationPort = 65536 },
		"destination_port 53": func(f *simv1.Flow) {
			f.Protocol = simv1.Protocol_PROTOCOL_ICMP
			f.DestinationPort = 53
		},
		"duration -1": func(f *simv1.Flow) { f.Duration = -1 },
	} {
		definition := &simv1.Flow{DestinationAddress: "10.0.0.1", PacketsPerSecond: 1}
		modify(definition)
		_, err := newFlow(definition, nil, 1)
		require.ErrorContains(t, err, expected)
	}
}

func TestPacketAndEchoHaveTheRequestedSizeAndTheMarker(t *testing.T) {
	expected := marker{flags: flagEcho, send: history.Send{
		FlowID: 1, Time: 2, Sender: history.Endpoint{TenantID: 3, PortID: 4, Host: 5}, Sequence: 6, Reply: true, Hop: 7,
	}}
	for _, protocol := range []simv1.Protocol{
		simv1.Protocol_PROTOCOL_UDP, simv1.Protocol_PROTOCOL_ICMP, simv1.Protocol_PROTOCOL_TCP,
	} {
		for source, destination := range map[string]string{"10.0.0.1": "10.0.0.2", "fd00::1": "fd00::2"} {
			f, err := newFlow(&simv1.Flow{
				SourceAddress:      source,
				DestinationAddress: destination,
				Protocol:           protocol,
				Size:               300,
				PacketsPerSecond:   1,
			}, nil, 1)
			require.NoError(t, err)
			payload := make([]byte, f.payloadLength)
			expected.encode(payload)
			data := f.appendPacket(nil, 0, payload)
			var request, reply packet.Info
			require.NoError(t, request.Parse(data))
			data = appendEcho(nil, data, &request)
			require.NoError(t, reply.Parse(data))
			require.Equal(t, 300, reply.Length)
			require.Equal(t, netip.MustParseAddr(source), reply.Destination)
			require.Equal(t, request.SourcePort, reply.DestinationPort)
			require.Equal(t, request.IsEchoRequest(), reply.IsEchoReply())
			actual, isMarked := decodeMarker(data[reply.PayloadOffset:])
			require.True(t, isMarked)
			require.Equal(t, expected, actual)
		}
	}
}

func TestTCPFlowOpensAndClosesItsConnection(t *testing.T) {
	definition := &simv1.Flow{
		DestinationAddress: "10.0.0.2",
		Protocol:           simv1.Protocol_PROTOCOL_TCP,
		Echo:               true,
		PacketsPerSecond:   1,
		PacketCount:        4,
	}
	f, err := newFlow(definition, nil, 1)
	require.NoError(t, err)
	require.Equal(t, packet.TCPSyn, f.getTCPFlags(1))
	table := flowTable{flows: map[uint64]*flow{0: f}}
	table.observeReply(marker{}, 2)
	require.Equal(t, packet.TCPAck, f.getTCPFlags(2))
	require.Equal(t, packet.TCPFin|packet.TCPAck, f.getTCPFlags(3))
}
