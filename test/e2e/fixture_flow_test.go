package e2e

import (
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

// sampleSize is the least number of packets on which an assertion rests.
const sampleSize = 10

// flow is a running flow. Its assertions read the recording, so they see one-way deliveries too.
type flow struct {
	*cluster
	definition *simv1.Flow
}

// startFlow runs definition until the test ends.
func (c *cluster) startFlow(definition *simv1.Flow) *flow {
	c.t.Helper()
	definition = definition.CloneVT()
	definition.Id = c.recording.lastFlowID.Add(1)
	request := &simv1.StartFlowsRequest{Flows: []*simv1.Flow{definition}}
	require.NoError(c.t, getError(c.getSimulator(definition.Host).StartFlows(c.t.Context(), request)))
	return &flow{c, definition}
}

// startReverseFlow makes server send on the connection of opening, whether or not it receives anything.
func (c *cluster) startReverseFlow(opening *simv1.Flow, server *fathomv1.Port) *flow {
	c.t.Helper()
	reverse := opening.CloneVT()
	reverse.Host = parseHostName(server.Host)
	reverse.PortId = server.Id
	reverse.Echo = false
	reverse.SourceAddress = opening.DestinationAddress
	reverse.DestinationAddress = opening.SourceAddress
	reverse.SourcePort = opening.DestinationPort
	reverse.DestinationPort = opening.SourcePort
	return c.startFlow(reverse)
}

func (f *flow) stop() {
	request := &simv1.StopFlowsRequest{FlowIds: []uint64{f.definition.Id}}
	require.NoError(f.t, getError(f.getSimulator(f.definition.Host).StopFlows(f.t.Context(), request)))
}

// listExchanges returns the recorded packets that were sent from startTime to endTime.
func (f *flow) listExchanges(t require.TestingT, startTime, endTime int64) (selected []exchange) {
	read, err := f.readRecords()
	require.NoError(t, err)
	for _, candidate := range read.exchanges[f.definition.Id] {
		if candidate.sendTime > startTime && candidate.sendTime <= endTime {
			selected = append(selected, candidate)
		}
	}
	return selected
}

// waitForSends waits until sampleSize packets have been sent after startTime, and returns the send time of the last.
func (f *flow) waitForSends(startTime int64) (endTime int64) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		exchanges := f.listExchanges(t, startTime, history.Now())
		require.GreaterOrEqual(t, len(exchanges), sampleSize, "packets sent by flow %v", f.definition)
		endTime = exchanges[sampleSize-1].sendTime
	})
	return endTime
}

// requireDelivery requires that only receiver got the packet, and that the sender got the echo if it asked for one.
func (f *flow) requireDelivery(t require.TestingT, packet exchange, receiver *fathomv1.Port) {
	description := []any{"flow %v: packet sent at %v: %+v", f.definition, time.Unix(0, packet.sendTime).UTC(), packet}
	require.NotEmpty(t, packet.requests, description...)
	require.Equal(t, f.definition.Echo, len(packet.replies) > 0, description...)
	for _, request := range packet.requests {
		require.Equal(t, receiver.Id, request.Receiver.PortID, description...)
	}
}

// waitForPath waits until sampleSize consecutive new packets, and their echoes, travel between the sender
// and receiver on expectedPath. It returns a time from which that held.
func (f *flow) waitForPath(receiver *fathomv1.Port, expectedPath history.Path) (startTime int64) {
	f.t.Helper()
	callTime := history.Now()
	var sample []exchange
	f.waitUntil(func(t *assert.CollectT) {
		// The sample is from the previous attempt, because the newest packets are still in transit.
		previous := sample
		exchanges := f.listExchanges(t, callTime, history.Now())
		sample = exchanges[max(0, len(exchanges)-sampleSize):]
		require.Len(t, previous, sampleSize, "packets sent by flow %v", f.definition)
		startTime = previous[0].sendTime
		for _, packet := range f.listExchanges(t, startTime-1, previous[sampleSize-1].sendTime) {
			f.requireDelivery(t, packet, receiver)
			for _, deliveries := range [][]history.Delivery{packet.requests, packet.replies} {
				for _, delivery := range deliveries {
					require.Equal(t, expectedPath.String(), delivery.Path.String(), "flow %v: %+v", f.definition,
						delivery)
				}
			}
		}
	})
	return startTime
}

// requireNoLoss requires the delivery of every packet from startTime until sampleSize packets after
// the call, and returns them.
func (f *flow) requireNoLoss(startTime int64, receiver *fathomv1.Port) (exchanges []exchange) {
	f.t.Helper()
	endTime := f.waitForSends(history.Now())
	f.waitUntil(func(t *assert.CollectT) {
		exchanges = f.listExchanges(t, startTime, endTime)
		for _, packet := range exchanges {
			f.requireDelivery(t, packet, receiver)
		}
	})
	return exchanges
}

// requireNoDelivery requires that the flows keep sending, and that no VM gets a packet that they sent after startTime.
func requireNoDelivery(startTime int64, flows ...*flow) {
	arrivalTime := flows[0].waitForSends(history.Now()) + int64(maxTransitTime)
	for _, f := range flows {
		f.t.Helper()
		for _, packet := range f.listExchanges(f.t, startTime, f.waitForSends(arrivalTime)) {
			require.Empty(f.t, packet.requests, "flow %v: packet sent %v after startTime", f.definition,
				time.Duration(packet.sendTime-startTime))
		}
	}
}

// listPaths returns the paths that delivered packets took, without consecutive repetitions.
func listPaths(exchanges []exchange) (paths []history.Path) {
	for _, packet := range exchanges {
		if path := packet.requests[0].Path; len(paths) == 0 || paths[len(paths)-1] != path {
			paths = append(paths, path)
		}
	}
	return paths
}
